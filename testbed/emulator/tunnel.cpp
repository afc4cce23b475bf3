#include "testbed/emulator/tunnel.hpp"

#include "base/serialization.hpp"
#include "io/system.hpp"

namespace rankcast::testbed {
namespace {

constexpr uint8_t kTunnelVersion = 4;

/// IPv6 and UDP headers, and the header of an entry.
constexpr size_t kMaxOverheadBytes = 48 + 8;

constexpr size_t kSendTimeOffset = 19;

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
                        EcnCodepoint ecn, TimePoint due_time) {
  RemoteShard& shard = shards_[remote_shard_index];
  const size_t size_bytes = header.size() + datagram.size();
  if (shard.frame.empty()) {
    pending_shard_indices_.push_back(remote_shard_index);
  } else if (shard.frame.size() + size_bytes + kMaxOverheadBytes > options_.mtu_bytes) {
    send_frame(remote_shard_index);
  }
  ByteWriter writer(shard.frame);
  if (shard.frame.empty()) {
    shard.start_time = get_current_time();
    shard.deadline = kNoDeadline;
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
  shard.deadline = std::min(shard.deadline, shard.start_time + ((due_time - shard.start_time) / 2));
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

uint64_t Tunnel::get_lost_count() const {
  uint64_t count = 0;
  for (const RemoteShard& shard : shards_) count += shard.gaps.get_missing_count();
  return count - std::min(count, taken_lost_count_);
}

uint64_t Tunnel::take_lost_count() {
  const uint64_t count = get_lost_count();
  taken_lost_count_ += count;
  return count;
}

void Tunnel::receive_frame(TimePoint receive_time, const SocketAddress& /*source*/, ByteSpan bytes,
                           EcnCodepoint /*ecn*/) {
  const std::optional<TunnelFrame> frame = parse_tunnel_frame(bytes);
  if (!frame || frame->run_id != options_.run_id || frame->shard_index >= shards_.size()) return;
  GapTracker& gaps = shards_[frame->shard_index].gaps;
  const uint64_t missing_count = gaps.get_missing_count();
  const uint64_t sequence_number = frame->first_sequence_number;
  const Duration clock_offset =
      shards_[frame->shard_index].clock.update_offset(frame->send_time, receive_time);
  if (!gaps.accept_frame(receive_time, {sequence_number, sequence_number + frame->entries.size()},
                         receive_time - frame->send_time - clock_offset))
    return;
  if (gaps.get_missing_count() > missing_count) reactor_->schedule_timer(repair_timer_, receive_time);
  const SharedBytes shared_bytes = reactor_->share_bytes(bytes);
  for (const auto& [channel_index, ecn, datagram] : frame->entries) {
    if (channel_index == kRepairChannel) repeat_frames(frame->shard_index, datagram);
    const auto receiver = receivers_.find(channel_index);
    if (receiver == receivers_.end()) continue;
    receiver->second(
        shared_bytes.share_part(static_cast<size_t>(datagram.data() - bytes.data()), datagram.size()), ecn,
        clock_offset);
  }
}

void Tunnel::send_frame(size_t remote_shard_index) {
  RemoteShard& shard = shards_[remote_shard_index];
  const TimePoint now = get_current_time();
  store_big_endian(&shard.frame[kSendTimeOffset], static_cast<uint64_t>(now.time_since_epoch().count()),
                   sizeof(uint64_t));
  transmit_frame(remote_shard_index, shard.frame);
  shard.history.add_frame(now, std::exchange(shard.first_sequence_number, shard.sent_count), shard.frame);
}

void Tunnel::transmit_frame(size_t remote_shard_index, ByteSpan frame) {
  reactor_->get_counters().tunnel_bytes += frame.size();
  ++reactor_->get_counters().tunnel_frame_count;
  reactor_->send_datagram(socket_index_, options_.shard_addresses[remote_shard_index], frame,
                          EcnCodepoint::kNotEct);
}

void Tunnel::request_repairs(TimePoint now) {
  for (size_t index = 0; index < shards_.size(); ++index) {
    const auto request_range = [&](SequenceRange range) {
      Bytes request;
      ByteWriter writer(request);
      writer.write_varint(range.begin);
      writer.write_varint(range.end);
      send_entry(index, kRepairChannel, {}, request, EcnCodepoint::kNotEct);
    };
    reactor_->schedule_timer(repair_timer_, shards_[index].gaps.request_gaps(now, request_range));
  }
}

void Tunnel::repeat_frames(size_t remote_shard_index, ByteSpan request) {
  ByteReader reader(request);
  const SequenceRange range{reader.read_varint(), reader.read_varint()};
  if (!reader.is_complete()) return;
  shards_[remote_shard_index].history.visit_frames(
      range, std::bind_front(&Tunnel::transmit_frame, this, remote_shard_index));
}

}  // namespace rankcast::testbed
