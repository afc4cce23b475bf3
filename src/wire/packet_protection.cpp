#include "wire/packet_protection.hpp"

namespace rankcast {

PacketProtection::PacketProtection(ProtectionMode mode, const Digest& key)
    : checksum_key_(static_cast<uint32_t>(load_big_endian(key.data(), kChecksumBytes))),
      gmac_(mode == ProtectionMode::kGmac ? make_gmac(std::span(key).first<Gmac::Key::extent>()) : nullptr) {}

void PacketProtection::seal_packet(MutableByteSpan packet, uint64_t number) {
  compute_tag(get_body(packet), number, packet.last(get_tag_size()).data());
}

void PacketProtection::seal_packet(MutableByteSpan packet, uint64_t number,
                                   std::atomic<uint32_t>& payload_checksum) {
  if (gmac_) {
    seal_packet(packet, number);
    return;
  }
  const ByteSpan body = get_body(packet);
  uint32_t payload_crc = payload_checksum.load(std::memory_order_relaxed);
  if (payload_crc == 0) {
    payload_crc = compute_crc32c(body.last(kSliceBytes), 0);
    payload_checksum.store(payload_crc, std::memory_order_relaxed);
  }
  const uint32_t header_crc = compute_checksum(body.first(body.size() - kSliceBytes), number);
  store_big_endian(&packet[body.size()], append_payload_crc32c(header_crc, payload_crc), kChecksumBytes);
}

bool PacketProtection::verify_packet(ByteSpan packet, uint64_t number) {
  const size_t tag_size = get_tag_size();
  if (packet.size() <= tag_size) return false;
  std::array<uint8_t, kGmacBytes> tag{};
  compute_tag(get_body(packet), number, tag.data());
  return is_equal_constant_time(packet.last(tag_size), ByteSpan(tag).first(tag_size));
}

uint32_t PacketProtection::compute_checksum(ByteSpan bytes, uint64_t number) const {
  // The bits of `number` that a Data packet omits make a replay from an earlier wrap fail.
  const auto omitted_bits = static_cast<uint32_t>(number >> (8 * kTruncatedBytes));
  return compute_crc32c(bytes, checksum_key_ ^ omitted_bits);
}

void PacketProtection::compute_tag(ByteSpan body, uint64_t number, uint8_t* tag) {
  if (!gmac_) {
    store_big_endian(tag, compute_checksum(body, number), kChecksumBytes);
    return;
  }
  Gmac::Nonce nonce{};
  nonce[0] = is_data_packet(body) ? 1 : 0;
  store_big_endian(&nonce[4], number, sizeof number);
  gmac_->compute_tag(nonce, body, tag);
}

}  // namespace rankcast
