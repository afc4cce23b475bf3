// The queue of one direction of a link: which packet leaves next, and which are dropped or marked.
#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "testbed/link/link_parameters.hpp"
#include "testbed/link/packet_list.hpp"

namespace rankcast::testbed {

struct QueueOptions {
  size_t limit_bytes = 0;
  bool has_ecn = false;
  uint64_t seed = 0;
  std::function<void(const LinkPacket&)> handle_drop;
  std::function<void()> handle_mark;

  /// Marks `packet` if ECN allows it, and otherwise reports it as dropped. Returns whether it is marked.
  bool mark_or_drop(LinkPacket& packet) const;
};

/// The times of the calls must not decrease.
class QueueDiscipline {
 public:
  virtual ~QueueDiscipline() = default;

  /// The current time is `packet.time`.
  virtual void enqueue_packet(LinkPacket&& packet) = 0;

  /// Returns nullopt if no packet remains.
  virtual std::optional<LinkPacket> dequeue_packet(TimePoint now) = 0;
};

class PacketFifo {
 public:
  void push_packet(LinkPacket&& packet) {
    size_bytes_ += packet.ip_size_bytes;
    ++packet_count_;
    packets_.push_packet(std::move(packet));
  }

  /// Drops `packet` if it would exceed `options.limit_bytes`.
  void push_or_drop(LinkPacket&& packet, const QueueOptions& options);

  std::optional<LinkPacket> pop_packet() {
    if (packets_.is_empty()) return std::nullopt;
    size_bytes_ -= packets_.get_front().ip_size_bytes;
    --packet_count_;
    return packets_.pop_packet();
  }

  [[nodiscard]] size_t get_size_bytes() const { return size_bytes_; }
  [[nodiscard]] size_t get_packet_count() const { return packet_count_; }

 private:
  PacketList packets_;
  size_t size_bytes_ = 0;
  size_t packet_count_ = 0;
};

std::unique_ptr<QueueDiscipline> make_queue(QueueKind kind, QueueOptions options);

}  // namespace rankcast::testbed
