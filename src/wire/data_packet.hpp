// The Data packet, which carries one slice. The functions are inline because they run once per datagram.
#pragma once

#include "wire/packet_header.hpp"

namespace rankcast {

struct DataHeader {
  SessionToken token{};
  uint32_t truncated_sequence_number = 0;
  uint32_t timestamp = 0;
  RequestId request_id{};
  StripeIndex stripe = 0;
  bool has_explicit_coefficients = false;  ///< Set exactly if the source is not verified.
  bool is_application_limited = false;
  CoefficientSeed seed = 0;  ///< Sent only without explicit coefficients.

  bool operator==(const DataHeader&) const = default;
};

struct DataPacket {
  DataHeader header;
  ByteSpan coefficients;
  ByteSpan payload;
};

inline constexpr uint8_t kDataStripeMask = 0x07;
inline constexpr uint8_t kDataExplicitCoefficientsFlag = 0x08;
inline constexpr uint8_t kDataApplicationLimitedFlag = 0x10;
inline constexpr size_t kDataSequenceOffset = 5;
inline constexpr size_t kDataTimestampOffset = 8;
inline constexpr size_t kDataRequestOffset = 11;
inline constexpr size_t kDataCoefficientsOffset = 13;

constexpr size_t get_payload_offset(const DataHeader& header) {
  return kDataCoefficientsOffset +
         (header.has_explicit_coefficients ? kGenerationSize : sizeof(CoefficientSeed));
}

/// Returns the size of the packet without its tag.
constexpr size_t get_data_body_size(const DataHeader& header, PayloadMode mode) {
  return get_payload_offset(header) + (mode == PayloadMode::kIncluded ? kSliceBytes : 0);
}

/// Writes everything before the explicit coefficients or the payload.
inline void write_data_header(const DataHeader& header, uint8_t* packet) {
  packet[0] = static_cast<uint8_t>(PacketType::kData) | header.stripe |
              (header.has_explicit_coefficients ? kDataExplicitCoefficientsFlag : 0) |
              (header.is_application_limited ? kDataApplicationLimitedFlag : 0);
  store_big_endian(packet + 1, static_cast<uint32_t>(header.token), sizeof header.token);
  store_big_endian(packet + kDataSequenceOffset, header.truncated_sequence_number, kTruncatedBytes);
  store_big_endian(packet + kDataTimestampOffset, header.timestamp, kTruncatedBytes);
  store_big_endian(packet + kDataRequestOffset, static_cast<uint16_t>(header.request_id),
                   sizeof header.request_id);
  if (!header.has_explicit_coefficients)
    store_big_endian(packet + kDataCoefficientsOffset, header.seed, sizeof header.seed);
}

/// Parses a Data packet without its tag.
inline std::optional<DataPacket> parse_data_packet(ByteSpan body, PayloadMode mode) {
  if (!is_data_packet(body)) return std::nullopt;
  DataPacket packet;
  DataHeader& header = packet.header;
  header.stripe = body[0] & kDataStripeMask;
  header.has_explicit_coefficients = (body[0] & kDataExplicitCoefficientsFlag) != 0;
  header.is_application_limited = (body[0] & kDataApplicationLimitedFlag) != 0;
  if (header.stripe >= kStripeCount || body.size() != get_data_body_size(header, mode)) return std::nullopt;
  header.token = static_cast<SessionToken>(load_big_endian(&body[1], sizeof header.token));
  header.truncated_sequence_number =
      static_cast<uint32_t>(load_big_endian(&body[kDataSequenceOffset], kTruncatedBytes));
  header.timestamp = static_cast<uint32_t>(load_big_endian(&body[kDataTimestampOffset], kTruncatedBytes));
  header.request_id =
      static_cast<RequestId>(load_big_endian(&body[kDataRequestOffset], sizeof header.request_id));
  if (header.has_explicit_coefficients) {
    packet.coefficients = body.subspan(kDataCoefficientsOffset, kGenerationSize);
  } else {
    header.seed =
        static_cast<CoefficientSeed>(load_big_endian(&body[kDataCoefficientsOffset], sizeof header.seed));
  }
  packet.payload = body.subspan(get_payload_offset(header));
  return packet;
}

}  // namespace rankcast
