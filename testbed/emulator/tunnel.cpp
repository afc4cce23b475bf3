#include "testbed/emulator/tunnel.hpp"

#include "base/serialization.hpp"

namespace rankcast::testbed {
namespace {

constexpr uint8_t kTunnelVersion = 2;

/// IPv6 and UDP headers, and the header of an entry.
constexpr size_t kMaxOverheadBytes = 48 + 8;

class TunnelPort final : public Port {
 public:
  TunnelPort(Tunnel& tunnel, size_t shard_index, size_t link_index)
      : tunnel_(&tunnel), shard_index_(shard_index), link_index_(link_index) {}

  void send_datagram(ByteSpan datagram, EcnCodepoint ecn) override {
    tunnel_->send_datagram(shard_index_, link_index_, datagram, ecn);
  }

 private:
  Tunnel* tunnel_;
  size_t shard_index_;
  size_t link_index_;
};

}  // namespace

std::optional<TunnelFrame> parse_tunnel_frame(ByteSpan bytes) {
  ByteReader reader(bytes);
  if (reader.read_integer<uint8_t>() != kTunnelVersion) return std::nullopt;
  TunnelFrame frame{.run_id = reader.read_integer<uint64_t>(),
                    .shard_index = reader.read_integer<uint16_t>(),
                    .first_sequence_number = reader.read_integer<uint64_t>()};
  while (reader.get_remaining_size() > 0) {
    frame.entries.push_back({reader.read_varint(),
                             static_cast<EcnCodepoint>(reader.read_integer<uint8_t>() & 3U),
                             reader.read_sized_bytes()});
  }
  if (!reader.is_complete()) return std::nullopt;
  return frame;
}

Tunnel::Tunnel(Reactor& reactor, TunnelOptions options)
    : reactor_(&reactor),
      options_(std::move(options)),
      socket_index_(
          reactor.open_socket(options_.shard_addresses[options_.shard_index],
                              [this](TimePoint receive_time, const SocketAddress& /*source*/, ByteSpan bytes,
                                     EcnCodepoint /*ecn*/) { receive_frame(receive_time, bytes); })),
      shards_(options_.shard_addresses.size()) {
  flush_timer_.callback = [this](TimePoint /*now*/) {
    for (const size_t shard_index : pending_shard_indices_) send_frame(shard_index);
    pending_shard_indices_.clear();
  };
}

std::unique_ptr<Port> Tunnel::open_port(size_t remote_shard_index, size_t link_index, PortReceiver receiver) {
  set_receiver(link_index, std::move(receiver));
  return std::make_unique<TunnelPort>(*this, remote_shard_index, link_index);
}

void Tunnel::send_datagram(size_t remote_shard_index, size_t link_index, ByteSpan datagram,
                           EcnCodepoint ecn) {
  RemoteShard& shard = shards_[remote_shard_index];
  if (shard.frame.empty()) {
    pending_shard_indices_.push_back(remote_shard_index);
    reactor_->schedule_timer(flush_timer_, {});
  } else if (shard.frame.size() + datagram.size() + kMaxOverheadBytes > options_.mtu_bytes) {
    send_frame(remote_shard_index);
  }
  ByteWriter writer(shard.frame);
  if (shard.frame.empty()) {
    writer.write_integer(kTunnelVersion);
    writer.write_integer(options_.run_id);
    writer.write_integer(static_cast<uint16_t>(options_.shard_index));
    writer.write_integer(shard.sent_count);
  }
  writer.write_varint(link_index);
  writer.write_integer(static_cast<uint8_t>(ecn));
  writer.write_sized_bytes(datagram);
  ++shard.sent_count;
}

uint64_t Tunnel::take_lost_count() {
  return static_cast<uint64_t>(std::max<int64_t>(std::exchange(lost_count_, 0), 0));
}

void Tunnel::receive_frame(TimePoint receive_time, ByteSpan bytes) {
  const std::optional<TunnelFrame> frame = parse_tunnel_frame(bytes);
  if (!frame || frame->run_id != options_.run_id || frame->shard_index >= shards_.size()) return;
  uint64_t& next_sequence_number = shards_[frame->shard_index].next_sequence_number;
  const uint64_t end_sequence_number =
      std::max(next_sequence_number, frame->first_sequence_number + frame->entries.size());
  // A reordered frame makes the difference negative, which cancels the gap that it left.
  lost_count_ += static_cast<int64_t>(
      end_sequence_number - std::exchange(next_sequence_number, end_sequence_number) - frame->entries.size());
  for (const TunnelFrame::Entry& entry : frame->entries) {
    if (const auto receiver = receivers_.find(entry.link_index); receiver != receivers_.end())
      receiver->second(receive_time, entry.datagram, entry.ecn);
  }
}

void Tunnel::send_frame(size_t remote_shard_index) {
  Bytes& frame = shards_[remote_shard_index].frame;
  reactor_->get_counters().tunnel_bytes += frame.size();
  reactor_->send_datagram(socket_index_, options_.shard_addresses[remote_shard_index], frame,
                          EcnCodepoint::kNotEct);
  frame.clear();
}

}  // namespace rankcast::testbed
