#include "testbed/emulator/tunnel.hpp"

#include "base/serialization.hpp"
#include "io/system.hpp"

namespace rankcast::testbed {
namespace {

constexpr uint8_t kTunnelVersion = 3;

/// IPv6 and UDP headers, and the header of an entry.
constexpr size_t kMaxOverheadBytes = 48 + 8;

constexpr size_t kSendTimeOffset = 19;

/// Leaves most of a packet's remaining delay to absorb the jitter of the real network.
constexpr Duration kMaxFrameDelay = 3ms;

/// The offset of two clocks may rise by 1 part in this many, which exceeds the drift of any usual clock.
constexpr int kClockDriftDivisor = 2000;

/// Times of this size cannot overflow in sums.
constexpr uint64_t kTimeMask = UINT64_MAX >> 3U;

class TunnelPort final : public Port {
 public:
  TunnelPort(Tunnel& tunnel, size_t shard_index, size_t channel_index)
      : tunnel_(&tunnel), shard_index_(shard_index), channel_index_(channel_index) {}

  void send_datagram(ByteSpan datagram, EcnCodepoint ecn) override {
    tunnel_->send_entry(shard_index_, channel_index_, {}, datagram, ecn);
  }

 private:
  Tunnel* tunnel_;
  size_t shard_index_;
  size_t channel_index_;
};

}  // namespace

std::optional<TunnelFrame> parse_tunnel_frame(ByteSpan bytes) {
  ByteReader reader(bytes);
  if (reader.read_integer<uint8_t>() != kTunnelVersion) return std::nullopt;
  TunnelFrame frame{.run_id = reader.read_integer<uint64_t>(),
                    .shard_index = reader.read_integer<uint16_t>(),
                    .first_sequence_number = reader.read_integer<uint64_t>(),
                    .send_time = TimePoint(Duration(reader.read_integer<uint64_t>() & kTimeMask))};
  while (reader.get_remaining_size() > 0) {
    frame.entries.push_back({reader.read_varint(),
                             static_cast<EcnCodepoint>(reader.read_integer<uint8_t>() & 3U),
                             reader.read_sized_bytes()});
  }
  if (!reader.is_complete()) return std::nullopt;
  return frame;
}

Duration RemoteClock::update_offset(TimePoint send_time, TimePoint receive_time) {
  const Duration max_drift = (receive_time - std::exchange(update_time_, receive_time)) / kClockDriftDivisor;
  offset_ = std::min(receive_time - send_time, offset_ ? *offset_ + max_drift : Duration::max());
  return *offset_;
}

Tunnel::Tunnel(Reactor& reactor, TunnelOptions options)
    : reactor_(&reactor),
      options_(std::move(options)),
      socket_index_(
          reactor.open_socket(options_.shard_addresses[options_.shard_index],
                              make_message_receiver(std::bind_front(&Tunnel::receive_frame, this)))),
      shards_(options_.shard_addresses.size()) {}

std::unique_ptr<Port> Tunnel::open_port(size_t remote_shard_index, size_t channel_index) {
  return std::make_unique<TunnelPort>(*this, remote_shard_index, channel_index);
}

void Tunnel::send_entry(size_t remote_shard_index, size_t channel_index, ByteSpan header, ByteSpan datagram,
                        EcnCodepoint ecn, TimePoint deadline) {
  RemoteShard& shard = shards_[remote_shard_index];
  const size_t size_bytes = header.size() + datagram.size();
  if (shard.frame.empty()) {
    pending_shard_indices_.push_back(remote_shard_index);
  } else if (shard.frame.size() + size_bytes + kMaxOverheadBytes > options_.mtu_bytes) {
    send_frame(remote_shard_index);
  }
  ByteWriter writer(shard.frame);
  if (shard.frame.empty()) {
    shard.deadline = get_current_time() + kMaxFrameDelay;
    writer.write_integer(kTunnelVersion);
    writer.write_integer(options_.run_id);
    writer.write_integer(static_cast<uint16_t>(options_.shard_index));
    writer.write_integer(shard.sent_count);
    writer.write_integer(uint64_t{0});  // See send_frame().
  }
  writer.write_varint(channel_index);
  writer.write_integer(static_cast<uint8_t>(ecn));
  writer.write_varint(size_bytes);
  writer.write_bytes(header);
  writer.write_bytes(datagram);
  ++shard.sent_count;
  shard.deadline = std::min(shard.deadline, deadline);
}

void Tunnel::flush_frames(TimePoint now) {
  std::erase_if(pending_shard_indices_, [&](size_t shard_index) {
    const TimePoint deadline = shards_[shard_index].deadline;
    if (deadline > now) {
      reactor_->schedule_timer(wake_timer_, deadline);
    } else {
      send_frame(shard_index);
    }
    return deadline <= now;
  });
}

uint64_t Tunnel::take_lost_count() {
  const uint64_t lost_count = get_lost_count();
  lost_count_ = 0;
  return lost_count;
}

void Tunnel::receive_frame(TimePoint receive_time, const SocketAddress& /*source*/, ByteSpan bytes,
                           EcnCodepoint /*ecn*/) {
  const std::optional<TunnelFrame> frame = parse_tunnel_frame(bytes);
  if (!frame || frame->run_id != options_.run_id || frame->shard_index >= shards_.size()) return;
  uint64_t& next_sequence_number = shards_[frame->shard_index].next_sequence_number;
  const uint64_t end_sequence_number =
      std::max(next_sequence_number, frame->first_sequence_number + frame->entries.size());
  // A reordered frame makes the difference negative, which cancels the gap that it left.
  lost_count_ += static_cast<int64_t>(
      end_sequence_number - std::exchange(next_sequence_number, end_sequence_number) - frame->entries.size());
  const Duration clock_offset =
      shards_[frame->shard_index].clock.update_offset(frame->send_time, receive_time);
  const SharedBytes shared_bytes = reactor_->share_bytes(bytes);
  for (const auto& [channel_index, ecn, datagram] : frame->entries) {
    const auto receiver = receivers_.find(channel_index);
    if (receiver == receivers_.end()) continue;
    receiver->second(
        shared_bytes.share_part(static_cast<size_t>(datagram.data() - bytes.data()), datagram.size()), ecn,
        clock_offset);
  }
}

void Tunnel::send_frame(size_t remote_shard_index) {
  Bytes& frame = shards_[remote_shard_index].frame;
  store_big_endian(&frame[kSendTimeOffset],
                   static_cast<uint64_t>(get_current_time().time_since_epoch().count()), sizeof(uint64_t));
  reactor_->get_counters().tunnel_bytes += frame.size();
  reactor_->send_datagram(socket_index_, options_.shard_addresses[remote_shard_index], frame,
                          EcnCodepoint::kNotEct);
  frame.clear();
}

}  // namespace rankcast::testbed
