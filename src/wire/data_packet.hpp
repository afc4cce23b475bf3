// The Data packet, which carries one slice. The functions are inline because they run once per datagram.
#pragma once

#include "wire/packet_header.hpp"
#include "wire/slice.hpp"

namespace rankcast {

struct DataHeader {
  SessionToken token{};
  uint32_t truncated_sequence_number = 0;
  uint32_t timestamp = 0;
  RequestId request_id{};
  StripeIndex stripe = 0;
  bool has_explicit_coefficients = false;  ///< Set exactly if the source is not verified.
  bool is_application_limited = false;

  bool operator==(const DataHeader&) const = default;
};

struct DataPacket {
  DataHeader header;
  ReceivedSlice slice;
};

/// Restores the high bits of the Data timestamps of one session.
class TimestampExpander {
 public:
  /// Returns the time on the sender's clock, which has an arbitrary but constant offset.
  Duration expand_timestamp(TimePoint now, uint32_t timestamp) {
    const int64_t local_ticks = now.time_since_epoch() / kTimestampUnit;
    const int64_t sender_ticks =
        offset_ticks_ ? expand_truncated(timestamp, local_ticks + *offset_ticks_) : timestamp;
    offset_ticks_ = sender_ticks - local_ticks;
    return sender_ticks * kTimestampUnit;
  }

 private:
  std::optional<int64_t> offset_ticks_;  ///< The sender's clock minus ours at the last packet.
};

inline constexpr uint8_t kDataStripeMask = 0x07;
inline constexpr uint8_t kDataExplicitCoefficientsFlag = 0x08;
inline constexpr uint8_t kDataApplicationLimitedFlag = 0x10;
inline constexpr size_t kDataSequenceOffset = 5;
inline constexpr size_t kDataTimestampOffset = 8;
inline constexpr size_t kDataRequestOffset = 11;
inline constexpr size_t kDataHeaderBytes = 13;

inline uint8_t make_data_type_byte(const DataHeader& header) {
  return static_cast<uint8_t>(PacketType::kData) | header.stripe |
         (header.has_explicit_coefficients ? kDataExplicitCoefficientsFlag : 0) |
         (header.is_application_limited ? kDataApplicationLimitedFlag : 0);
}

/// Returns a header with only the fields of the first byte.
inline DataHeader parse_data_type_byte(uint8_t type) {
  return {.stripe = static_cast<StripeIndex>(type & kDataStripeMask),
          .has_explicit_coefficients = (type & kDataExplicitCoefficientsFlag) != 0,
          .is_application_limited = (type & kDataApplicationLimitedFlag) != 0};
}

inline void write_data_header(const DataHeader& header, uint8_t* packet) {
  packet[0] = make_data_type_byte(header);
  store_big_endian(packet + 1, static_cast<uint32_t>(header.token), sizeof header.token);
  store_big_endian(packet + kDataSequenceOffset, header.truncated_sequence_number, kTruncatedBytes);
  store_big_endian(packet + kDataTimestampOffset, header.timestamp, kTruncatedBytes);
  store_big_endian(packet + kDataRequestOffset, static_cast<uint16_t>(header.request_id),
                   sizeof header.request_id);
}

/// Returns the truncated sequence number of a packet of at least kDataHeaderBytes.
inline uint32_t read_data_sequence_number(ByteSpan packet) {
  return static_cast<uint32_t>(load_big_endian(&packet[kDataSequenceOffset], kTruncatedBytes));
}

/// Parses a Data packet without its tag.
inline std::optional<DataPacket> parse_data_packet(ByteSpan body, PayloadMode mode) {
  if (!is_data_packet(body) || body.size() < kDataHeaderBytes) return std::nullopt;
  DataHeader header = parse_data_type_byte(body[0]);
  header.token = static_cast<SessionToken>(load_big_endian(&body[1], sizeof(SessionToken)));
  header.truncated_sequence_number = read_data_sequence_number(body);
  header.timestamp = static_cast<uint32_t>(load_big_endian(&body[kDataTimestampOffset], kTruncatedBytes));
  header.request_id = static_cast<RequestId>(load_big_endian(&body[kDataRequestOffset], sizeof(RequestId)));
  const auto slice =
      parse_slice(body.subspan(kDataHeaderBytes), header.stripe, header.has_explicit_coefficients, mode);
  if (!slice) return std::nullopt;
  return DataPacket{header, *slice};
}

}  // namespace rankcast
