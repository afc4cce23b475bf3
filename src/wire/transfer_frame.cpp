#include "wire/transfer_frame.hpp"

#include "base/extension_fields.hpp"

namespace rankcast {
namespace {

constexpr uint8_t kVerifiedOnlyFlag = 0x01;
constexpr uint8_t kUrgentFlag = 0x02;
constexpr uint8_t kPerStripeCountsFlag = 0x04;
constexpr uint8_t kFirstSegmentFlag = 0x08;
constexpr uint8_t kDistanceFlag = 0x10;
constexpr uint8_t kRelayedFlag = 0x20;
constexpr uint8_t kDetourBudgetFlag = 0x40;
constexpr uint8_t kWeightFlag = 0x80;  // Higher flags have no fields, so a reader can ignore them.
constexpr uint16_t kLatencyBoundFlag = 0x100;
constexpr uint16_t kExpeditedFlag = 0x200;
constexpr uint16_t kMemoryBoundFlag = 0x400;

void write_request_id(ByteWriter& writer, RequestId request_id) {
  writer.write_integer(static_cast<uint16_t>(request_id));
}
RequestId read_request_id(ByteReader& reader) { return RequestId{reader.read_integer<uint16_t>()}; }

void write_fields(ByteWriter& writer, const auto& frame) { write_request_id(writer, frame.request_id); }
void write_fields(ByteWriter& writer, const ContentFrame& frame) {
  writer.write_bytes(frame.content_id.bytes);
}

void write_fields(ByteWriter& writer, const InterestFrame& frame) {
  const Interest& interest = frame.interest;
  const bool has_equal_counts = std::ranges::count(interest.counts, interest.counts[0]) == kStripeCount;
  const bool has_distance = interest.distance != kInfiniteDistance;
  write_request_id(writer, frame.request_id);
  writer.write_varint(
      (interest.verified_only ? kVerifiedOnlyFlag : 0) | (interest.is_urgent ? kUrgentFlag : 0) |
      (has_equal_counts ? 0 : kPerStripeCountsFlag) | (interest.first_segment ? kFirstSegmentFlag : 0) |
      (has_distance ? kDistanceFlag : 0) | (interest.is_relayed ? kRelayedFlag : 0) |
      (interest.detour_budget > 0 ? kDetourBudgetFlag : 0) | (interest.weight != 1 ? kWeightFlag : 0) |
      (interest.is_latency_bound ? kLatencyBoundFlag : 0) | (interest.is_expedited ? kExpeditedFlag : 0) |
      (interest.is_memory_bound ? kMemoryBoundFlag : 0));
  writer.write_varint(interest.key.index);
  writer.write_bytes(ByteSpan(interest.counts).first(has_equal_counts ? 1 : kStripeCount));
  if (interest.first_segment) writer.write_varint(*interest.first_segment);
  if (has_distance) writer.write_varint(interest.distance);
  if (interest.detour_budget > 0) writer.write_integer(interest.detour_budget);
  if (interest.weight != 1) writer.write_varint(interest.weight);
}

void write_fields(ByteWriter& writer, const NackFrame& frame) {
  write_request_id(writer, frame.request_id);
  writer.write_integer(static_cast<uint8_t>(frame.nack.reason));
  writer.write_varint(
      static_cast<uint64_t>(std::clamp(frame.nack.retry_delay, Duration{}, kMaxRetryDelay) / 1ms));
}

Interest read_interest(ByteReader& reader) {
  const auto flags = reader.read_varint();
  Interest interest{.verified_only = (flags & kVerifiedOnlyFlag) != 0,
                    .is_urgent = (flags & kUrgentFlag) != 0};
  interest.key.index = reader.read_varint<GenerationIndex>();
  if ((flags & kPerStripeCountsFlag) != 0) {
    interest.counts = reader.read_array<kStripeCount>();
  } else {
    interest.counts.fill(reader.read_integer<uint8_t>());
  }
  if (sum_counts(interest.counts) == 0 || std::ranges::max(interest.counts) > kGenerationSize)
    reader.set_invalid();
  if ((flags & kFirstSegmentFlag) != 0)
    interest.first_segment = reader.read_varint<uint8_t>(kGenerationSize - 1);
  if ((flags & kDistanceFlag) != 0) interest.distance = reader.read_varint<Distance>();
  interest.is_latency_bound = (flags & kLatencyBoundFlag) != 0;
  interest.is_expedited = (flags & kExpeditedFlag) != 0;
  interest.is_memory_bound = (flags & kMemoryBoundFlag) != 0;
  interest.is_relayed = (flags & kRelayedFlag) != 0;
  if ((flags & kDetourBudgetFlag) != 0) interest.detour_budget = reader.read_integer<uint8_t>();
  if ((flags & kWeightFlag) != 0) interest.weight = reader.read_varint<uint16_t>();
  return interest;
}

Nack read_nack(ByteReader& reader) {
  return {read_extensible_enum(reader, NackReason::kCancelled, NackReason::kUnavailable),
          std::min<uint64_t>(reader.read_varint(), kMaxRetryDelay / 1ms) * 1ms};
}

TransferFrame read_frame(ByteReader& reader) {
  switch (reader.read_enum(FrameType::kNack)) {
    case FrameType::kContent:
      return ContentFrame{{reader.read_array<kDigestBytes>()}};
    case FrameType::kInterest:
      return InterestFrame{read_request_id(reader), read_interest(reader)};
    case FrameType::kCancel:
      return CancelFrame{read_request_id(reader)};
    case FrameType::kLossReport:
      reader.set_invalid();
      break;
    case FrameType::kWaiting:
      return WaitingFrame{read_request_id(reader)};
    case FrameType::kReady:
      return ReadyFrame{read_request_id(reader)};
    case FrameType::kNack:
      break;
  }
  return NackFrame{read_request_id(reader), read_nack(reader)};
}

}  // namespace

Bytes encode_transfer_frame(const TransferFrame& frame) {
  Bytes record;
  record.reserve(1 + kDigestBytes);
  ByteWriter writer(record);
  std::visit(
      [&writer](const auto& fields) {
        writer.write_integer(static_cast<uint8_t>(fields.kType));
        write_fields(writer, fields);
      },
      frame);
  return record;
}

std::optional<TransferFrame> parse_transfer_frame(ByteSpan record) {
  ByteReader reader(record);
  const TransferFrame frame = read_frame(reader);
  skip_extensions(reader);
  return reader.accept_if_complete(frame);
}

}  // namespace rankcast
