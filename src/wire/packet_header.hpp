// The five bytes that start every datagram, and the field types that several packets share.
#pragma once

#include "base/serialization.hpp"
#include "wire/protocol.hpp"

namespace rankcast {

enum class PacketType : uint8_t {
  kHello = 1,
  kChallenge = 2,
  kConfirm = 3,
  kRefusal = 4,
  kReset = 5,
  kControl = 6,
  kTlsRequest = 7,
  kTlsReply = 8,
  kAddressChallenge = 9,
  kData = 0x80,  ///< The other seven bits of a Data packet's first byte are flags.
};

/// Identifies a session at the node that receives a packet. Its high byte is the steering byte.
enum class SessionToken : uint32_t {};

inline constexpr size_t kPacketHeaderBytes = 5;

struct PacketHeader {
  PacketType type{};
  SessionToken token{};
};

inline std::optional<PacketHeader> parse_packet_header(ByteSpan datagram) {
  if (datagram.size() < kPacketHeaderBytes) return std::nullopt;
  return PacketHeader{is_data_packet(datagram) ? PacketType::kData : PacketType{datagram[0]},
                      static_cast<SessionToken>(load_big_endian(&datagram[1], sizeof(SessionToken)))};
}

inline void write_packet_header(ByteWriter& writer, PacketType type, SessionToken token) {
  writer.write_integer(static_cast<uint8_t>(type));
  writer.write_integer(static_cast<uint32_t>(token));
}

/// Timestamps and Data sequence numbers travel as their low 24 bits.
inline constexpr size_t kTruncatedBytes = 3;
inline constexpr uint32_t kTruncatedMask = 0xFFFFFF;
inline constexpr Duration kTimestampUnit = 4us;

/// Returns the value nearest to `expected` whose low 24 bits are `truncated`.
constexpr int64_t expand_truncated(uint32_t truncated, int64_t expected) {
  constexpr int64_t kHalfRange = (kTruncatedMask + 1) / 2;
  return expected + ((truncated - expected + kHalfRange) & kTruncatedMask) - kHalfRange;
}

constexpr uint32_t make_timestamp(TimePoint time) {
  return static_cast<uint32_t>(time.time_since_epoch() / kTimestampUnit) & kTruncatedMask;
}

constexpr Duration get_timestamp_age(TimePoint now, uint32_t timestamp) {
  return ((make_timestamp(now) - timestamp) & kTruncatedMask) * kTimestampUnit;
}

inline void write_timestamp(ByteWriter& writer, uint32_t timestamp) {
  std::array<uint8_t, kTruncatedBytes> bytes{};
  store_big_endian(bytes.data(), timestamp, bytes.size());
  writer.write_bytes(bytes);
}

inline uint32_t read_timestamp(ByteReader& reader) {
  return static_cast<uint32_t>(load_big_endian(reader.read_array<kTruncatedBytes>().data(), kTruncatedBytes));
}

}  // namespace rankcast
