// Carries the datagrams of the links between shards, many per UDP datagram.
//
// Format: version (1 byte), run ID (8), sender's shard index (2), number of entries that the sender has sent
// to this shard before (8), sender's time in ns (8). Then, per entry: channel index (varint), ECN codepoint
// (1), size (varint), bytes.
#pragma once

#include <unordered_map>

#include "testbed/emulator/frame_repair.hpp"
#include "testbed/emulator/port.hpp"
#include "testbed/link/shared_bytes.hpp"

namespace rankcast::testbed {

inline constexpr size_t kPacketChannel = 0;      ///< Carries the packets of links.
inline constexpr size_t kCompletionChannel = 1;  ///< Carries the index of a shard that has finished.
inline constexpr size_t kRepairChannel = 2;      ///< Carries a SequenceRange to send again, as two varints.

/// Carries the datagrams for the public address of a host.
constexpr size_t get_gateway_channel(size_t host_index) { return 3 + host_index; }

struct TunnelOptions {
  std::vector<SocketAddress> shard_addresses;
  size_t shard_index = 0;
  uint64_t run_id = 0;  ///< Datagrams of other runs are ignored.
  size_t mtu_bytes = 1500;
};

struct TunnelFrame {
  struct Entry {
    size_t channel_index = 0;
    EcnCodepoint ecn = EcnCodepoint::kNotEct;
    ByteSpan datagram;
  };

  uint64_t run_id = 0;
  size_t shard_index = 0;
  uint64_t first_sequence_number = 0;
  TimePoint send_time;
  std::vector<Entry> entries;
};

std::optional<TunnelFrame> parse_tunnel_frame(ByteSpan bytes);

/// Converts the times of another machine. The least recent transit time counts as zero, so the jitter of the
/// real network is lag, and does not become part of the emulated delays.
class RemoteClock {
 public:
  /// Returns what to add to a time of the sender.
  Duration update_offset(TimePoint send_time, TimePoint receive_time);

 private:
  std::optional<Duration> offset_;
  TimePoint update_time_;
};

/// One per emulator thread. It exchanges frames with the thread of the same index in each other shard.
class Tunnel {
 public:
  /// `clock_offset` converts a time of the sender.
  using Receiver = std::function<void(SharedBytes bytes, EcnCodepoint ecn, Duration clock_offset)>;

  Tunnel(Reactor& reactor, TunnelOptions options);
  Tunnel(const Tunnel&) = delete;
  Tunnel& operator=(const Tunnel&) = delete;

  /// Returns a port that only sends.
  std::unique_ptr<Port> open_port(size_t remote_shard_index, size_t channel_index);

  void set_receiver(size_t channel_index, Receiver receiver) {
    receivers_[channel_index] = std::move(receiver);
  }

  /// The entry consists of `header` and `datagram`. A frame costs much more than an entry, so the entry waits
  /// for others during half of the time until its `due_time`. The rest of that time absorbs the
  /// network's jitter and repairs.
  void send_entry(size_t remote_shard_index, size_t channel_index, ByteSpan header, ByteSpan datagram,
                  EcnCodepoint ecn, TimePoint due_time = {});

  /// Sends the frames that are due. Call it once per tick.
  void flush_frames(TimePoint now);

  /// Returns the number of entries that were lost between the shards since the last call.
  uint64_t take_lost_count();
  [[nodiscard]] uint64_t get_lost_count() const;

 private:
  struct RemoteShard {
    Bytes frame;
    TimePoint deadline;    ///< For sending `frame`.
    TimePoint start_time;  ///< Of `frame`.
    uint64_t sent_count = 0;
    uint64_t first_sequence_number = 0;  ///< Of `frame`.
    FrameHistory history;
    GapTracker gaps;
    RemoteClock clock;
  };

  void receive_frame(TimePoint receive_time, const SocketAddress& source, ByteSpan bytes, EcnCodepoint ecn);
  void send_frame(size_t remote_shard_index);
  void transmit_frame(size_t remote_shard_index, ByteSpan frame);
  void request_repairs(TimePoint now);
  void repeat_frames(size_t remote_shard_index, ByteSpan request);

  Reactor* reactor_;
  TunnelOptions options_;
  uint16_t socket_index_;
  std::vector<RemoteShard> shards_;
  std::vector<size_t> pending_shard_indices_;
  std::unordered_map<size_t, Receiver> receivers_;
  uint64_t taken_lost_count_ = 0;
  Timer repair_timer_{.callback = std::bind_front(&Tunnel::request_repairs, this)};
  Timer wake_timer_{.callback = [](TimePoint /*now*/) {}};  ///< Causes a tick at the next deadline.
};

}  // namespace rankcast::testbed
