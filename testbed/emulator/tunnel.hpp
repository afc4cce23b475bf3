// Carries the datagrams of the links between shards, many per UDP datagram.
//
// Format: version (1 byte), run ID (8), sender's shard index (2), number of datagrams that the sender has
// sent to this shard before (8). Then, per datagram: link index (varint), ECN codepoint (1), size (varint),
// bytes. The index after the last link carries the packets between hops, and the indices after that
// carry the datagrams for the public address of each host. The next one carries the index of a shard
// that has finished.
#pragma once

#include <unordered_map>

#include "testbed/emulator/port.hpp"

namespace rankcast::testbed {

struct TunnelOptions {
  std::vector<SocketAddress> shard_addresses;
  size_t shard_index = 0;
  uint64_t run_id = 0;  ///< Datagrams of other runs are ignored.
  size_t mtu_bytes = 1500;
};

struct TunnelFrame {
  struct Entry {
    size_t link_index = 0;
    EcnCodepoint ecn = EcnCodepoint::kNotEct;
    ByteSpan datagram;
  };

  uint64_t run_id = 0;
  size_t shard_index = 0;
  uint64_t first_sequence_number = 0;
  std::vector<Entry> entries;
};

std::optional<TunnelFrame> parse_tunnel_frame(ByteSpan bytes);

/// One per emulator thread. It exchanges frames with the thread of the same index in each other shard.
class Tunnel {
 public:
  Tunnel(Reactor& reactor, TunnelOptions options);
  Tunnel(const Tunnel&) = delete;
  Tunnel& operator=(const Tunnel&) = delete;

  /// Returns this shard's end of a link. `receiver` is called until the link's port is opened again.
  std::unique_ptr<Port> open_port(size_t remote_shard_index, size_t link_index, PortReceiver receiver);

  void set_receiver(size_t link_index, PortReceiver receiver) {
    receivers_[link_index] = std::move(receiver);
  }
  void send_datagram(size_t remote_shard_index, size_t link_index, ByteSpan datagram, EcnCodepoint ecn);

  /// Returns the number of datagrams that were lost between the shards since the last call.
  uint64_t take_lost_count();

 private:
  struct RemoteShard {
    Bytes frame;
    uint64_t sent_count = 0;
    uint64_t next_sequence_number = 0;
  };

  void receive_frame(TimePoint receive_time, ByteSpan bytes);
  void send_frame(size_t remote_shard_index);

  Reactor* reactor_;
  TunnelOptions options_;
  uint16_t socket_index_;
  std::vector<RemoteShard> shards_;
  std::vector<size_t> pending_shard_indices_;
  std::unordered_map<size_t, PortReceiver> receivers_;
  Timer flush_timer_;
  int64_t lost_count_ = 0;
};

}  // namespace rankcast::testbed
