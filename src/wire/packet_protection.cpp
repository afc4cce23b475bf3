#include "wire/packet_protection.hpp"

#include <isa-l/crc.h>
#include <openssl/evp.h>
#include <openssl/modes.h>

#include "base/openssl_check.hpp"

namespace rankcast {
namespace {

void encrypt_block(const uint8_t* input, uint8_t* output, const void* cipher) {
  int output_size = 0;
  auto* context = static_cast<EVP_CIPHER_CTX*>(const_cast<void*>(cipher));
  check_openssl_call(EVP_EncryptUpdate(context, output, &output_size, input, kGmacBytes) == 1);
}

}  // namespace

uint32_t compute_crc32c(ByteSpan bytes, uint32_t initial_value) {
  // NOLINTNEXTLINE(cppcoreguidelines-pro-type-const-cast): ISA-L only reads the buffer.
  return crc32_iscsi(const_cast<uint8_t*>(bytes.data()), static_cast<int>(bytes.size()), initial_value);
}

PacketProtection::PacketProtection(ProtectionMode mode, const Digest& key)
    : checksum_key_(static_cast<uint32_t>(load_big_endian(key.data(), kChecksumBytes))),
      cipher_(nullptr, EVP_CIPHER_CTX_free),
      gmac_(nullptr, CRYPTO_gcm128_release) {
  if (mode == ProtectionMode::kChecksum) return;
  cipher_.reset(EVP_CIPHER_CTX_new());
  check_openssl_call(
      cipher_ && EVP_EncryptInit_ex2(cipher_.get(), EVP_aes_128_ecb(), key.data(), nullptr, nullptr) == 1);
  // The EVP interface to GCM looks up parameters by name for every packet (journal/router-speed.md).
  gmac_.reset(CRYPTO_gcm128_new(cipher_.get(), encrypt_block));
  check_openssl_call(gmac_ != nullptr);
}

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
  if (!cipher_) {
    // The bits of `number` that a Data packet omits make a replay from an earlier wrap fail.
    const auto omitted_bits = static_cast<uint32_t>(number >> (8 * kTruncatedBytes));
    store_big_endian(tag, compute_crc32c(body, checksum_key_ ^ omitted_bits), kChecksumBytes);
    return;
  }
  std::array<uint8_t, 12> nonce{};
  nonce[0] = is_data_packet(body) ? 1 : 0;
  store_big_endian(&nonce[4], number, sizeof number);
  CRYPTO_gcm128_setiv(gmac_.get(), nonce.data(), nonce.size());
  check_openssl_call(CRYPTO_gcm128_aad(gmac_.get(), body.data(), body.size()) == 0);
  CRYPTO_gcm128_tag(gmac_.get(), tag, kGmacBytes);
}

}  // namespace rankcast
