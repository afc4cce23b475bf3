#include "wire/packet_protection.hpp"

namespace rankcast {

PacketProtection::PacketProtection(ProtectionMode mode, const Digest& key)
    : checksum_key_(static_cast<uint32_t>(load_big_endian(key.data(), kChecksumBytes))),
      gmac_(mode == ProtectionMode::kGmac ? make_gmac(std::span(key).first<Gmac::Key::extent>()) : nullptr) {}

void PacketProtection::seal_packet(MutableByteSpan packet, uint64_t number) {
  compute_tag(get_body(packet), number, packet.last(get_tag_size()).data());
}

bool PacketProtection::verify_packet(ByteSpan packet, uint64_t number) {
  const size_t tag_size = get_tag_size();
  if (packet.size() <= tag_size) return false;
  std::array<uint8_t, kGmacBytes> tag{};
  compute_tag(get_body(packet), number, tag.data());
  return is_equal_constant_time(packet.last(tag_size), ByteSpan(tag).first(tag_size));
}

void PacketProtection::compute_tag(ByteSpan body, uint64_t number, uint8_t* tag) {
  if (!gmac_) {
    // The bits of `number` that a Data packet omits make a replay from an earlier wrap fail.
    const auto omitted_bits = static_cast<uint32_t>(number >> (8 * kTruncatedBytes));
    store_big_endian(tag, compute_crc32c(body, checksum_key_ ^ omitted_bits), kChecksumBytes);
    return;
  }
  Gmac::Nonce nonce{};
  nonce[0] = is_data_packet(body) ? 1 : 0;
  store_big_endian(&nonce[4], number, sizeof number);
  gmac_->compute_tag(nonce, body, tag);
}

}  // namespace rankcast
