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

  /// Empties `packets`. Any thread may call it.
  void post_packets(std::vector<LinkPacket>& packets) {
    std::unique_lock lock(mutex_);
    const bool was_empty = packets_.empty();
    std::ranges::move(packets, std::back_inserter(packets_));
    lock.unlock();
    packets.clear();
    if (was_empty) reactor_->post_task([this](TimePoint /*now*/) { deliver_packets(); });
  }

 private:
  void deliver_packets() {
    std::unique_lock lock(mutex_);
    packets_.swap(delivered_packets_);
    lock.unlock();
    for (LinkPacket& packet : delivered_packets_) receiver_(std::move(packet));
    delivered_packets_.clear();
  }

  Reactor* reactor_;
  QueuedLink::PacketReceiver receiver_;
  std::vector<LinkPacket> delivered_packets_;
  std::mutex mutex_;
  std::vector<LinkPacket> packets_;
};

}  // namespace rankcast::testbed
