// Takes the packets that other threads pass to one emulator thread.
#pragma once

#include "testbed/emulator/reactor.hpp"
#include "testbed/link/queued_link.hpp"

namespace rankcast::testbed {

class PacketMailbox {
 public:
  /// `receiver` runs on the thread of `reactor`.
  PacketMailbox(Reactor& reactor, QueuedLink::PacketReceiver receiver)
      : reactor_(&reactor), receiver_(std::move(receiver)) {}

  /// Takes the storage of `packets`, which saves a copy. Any thread may call it.
  void post_packets(std::vector<LinkPacket>& packets) {
    std::unique_lock lock(mutex_);
    const bool was_empty = batches_.empty();
    batches_.push_back(std::move(packets));
    lock.unlock();
    packets = {};
    if (auto& spare_batches = get_spare_batches(); !spare_batches.empty()) {
      packets = std::move(spare_batches.back());
      spare_batches.pop_back();
    }
    if (was_empty) reactor_->post_task([this](TimePoint /*now*/) { deliver_packets(); });
  }

 private:
  using Batches = std::vector<std::vector<LinkPacket>>;
  static constexpr size_t kMaxSpareBatchCount = 64;

  /// The empty vectors that this thread has received. It can write to them without a cache miss.
  static Batches& get_spare_batches() {
    thread_local Batches batches;
    return batches;
  }

  void deliver_packets() {
    std::unique_lock lock(mutex_);
    batches_.swap(delivered_batches_);
    lock.unlock();
    for (const std::vector<LinkPacket>& batch : delivered_batches_) {
      for (const LinkPacket& packet : batch) __builtin_prefetch(&packet, 1);
    }
    Batches& spare_batches = get_spare_batches();
    for (std::vector<LinkPacket>& batch : delivered_batches_) {
      for (LinkPacket& packet : batch) receiver_(std::move(packet));
      batch.clear();
      if (spare_batches.size() < kMaxSpareBatchCount) spare_batches.push_back(std::move(batch));
    }
    delivered_batches_.clear();
  }

  Reactor* reactor_;
  QueuedLink::PacketReceiver receiver_;
  Batches delivered_batches_;
  std::mutex mutex_;
  Batches batches_;
};

}  // namespace rankcast::testbed
