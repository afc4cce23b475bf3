// The tag that ends every Data and Control packet.
#pragma once

#include <atomic>

#include "wire/crc32c.hpp"
#include "wire/gmac.hpp"
#include "wire/packet_header.hpp"

namespace rankcast {

enum class ProtectionMode : uint8_t {
  kChecksum,  ///< Keyed CRC32C, on client faces. It stops damage and off-path forgery.
  kGmac,      ///< AES-128-GMAC, on faces between enrolled nodes.
};

inline constexpr size_t kChecksumBytes = 4;

/// Protects one direction of one session. `number` is the full sequence number of a Data packet or the packet
/// number of a Control packet. A sender must not seal two different packets of one type with the same number.
class PacketProtection {
 public:
  PacketProtection(ProtectionMode mode, const Digest& key);

  /// Returns an instance with the same key, which another thread can use.
  [[nodiscard]] PacketProtection clone() const { return {checksum_key_, gmac_ ? gmac_->clone() : nullptr}; }

  [[nodiscard]] size_t get_tag_size() const { return gmac_ ? kGmacBytes : kChecksumBytes; }

  /// Returns `packet` without its tag, or nothing if it is too short.
  [[nodiscard]] ByteSpan get_body(ByteSpan packet) const {
    return packet.first(packet.size() - std::min(packet.size(), get_tag_size()));
  }

  /// Overwrites the last get_tag_size() bytes of `packet`.
  void seal_packet(MutableByteSpan packet, uint64_t number);

  /// Has the same result for a packet whose body ends with a payload of kSliceBytes. A checksum reads the
  /// payload only if `payload_checksum` is 0, and then sets it. All packets with that payload can share it.
  void seal_packet(MutableByteSpan packet, uint64_t number, std::atomic<uint32_t>& payload_checksum);

  [[nodiscard]] bool verify_packet(ByteSpan packet, uint64_t number);

 private:
  PacketProtection(uint32_t checksum_key, std::unique_ptr<Gmac> gmac)
      : checksum_key_(checksum_key), gmac_(std::move(gmac)) {}

  [[nodiscard]] uint32_t compute_checksum(ByteSpan bytes, uint64_t number) const;
  void compute_tag(ByteSpan body, uint64_t number, uint8_t* tag);

  uint32_t checksum_key_;
  std::unique_ptr<Gmac> gmac_;
};

}  // namespace rankcast
