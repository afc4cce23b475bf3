// The packets of the TCP model. Links carry them like UDP datagrams, and their first byte tells them apart.
// With their headers, they have the size of real TCP segments that carry TLS.
#pragma once

#include <optional>

#include "base/bytes.hpp"

namespace rankcast::testbed {

struct Segment {
  enum class Kind : uint8_t {
    kHandshake,     ///< An empty fragment that is acknowledged before the next one leaves.
    kFragment,      ///< Part of a datagram.
    kLastFragment,  ///< The end of a datagram.
    kAck,
    kReset,
  };

  Kind kind = Kind::kReset;
  uint16_t port = 0;             ///< Of the initiator.
  uint16_t omitted_bytes = 0;    ///< They occupy links, but are not part of `payload`.
  uint32_t sequence_number = 0;  ///< Counts fragments. In an acknowledgement, the first that is missing.
  uint32_t packet_number = 0;  ///< Counts transmissions. In an acknowledgement, the highest that has arrived.
  uint64_t packet_bitmap =
      0;  ///< Only in an acknowledgement: bit i is set if `packet_number` - i has arrived.
  Bytes payload;

  [[nodiscard]] size_t get_ip_size() const;
};

/// No UDP packet of the product starts with this byte.
inline constexpr uint8_t kSegmentMarker = 0x7F;

inline bool is_tcp_segment(ByteSpan packet) { return !packet.empty() && packet[0] == kSegmentMarker; }

Bytes encode_segment(const Segment& segment);

/// Returns nullopt if the packet is damaged.
std::optional<Segment> parse_segment(ByteSpan packet);

/// Returns Segment::omitted_bytes, without a checksum test.
size_t get_omitted_bytes(ByteSpan segment);

}  // namespace rankcast::testbed
