#include "content/embargo.hpp"

#include "base/openssl_check.hpp"
#include "base/serialization.hpp"
#include "content/key_handles.hpp"

namespace rankcast {
namespace {

Digest derive_subkey(ByteSpan key, std::string_view purpose) {
  return compute_hmac(key, as_byte_span(purpose));
}

Bytes compute_frame_tag(const ReleaseKey& key, ByteSpan plaintext) {
  const Digest digest = compute_hmac(derive_subkey(key.bytes, "rankcast frame tag"), plaintext);
  return {digest.begin(), digest.begin() + kFrameTagBytes};
}

/// Encrypts or decrypts `input` into `output`, which has the same size.
void apply_keystream(const ReleaseKey& key, ByteSpan tag, ByteSpan input, MutableByteSpan output) {
  RANKCAST_ASSERT(input.size() <= INT_MAX);
  const OpensslHandle<EVP_CIPHER_CTX, EVP_CIPHER_CTX_free> context(EVP_CIPHER_CTX_new());
  const Digest cipher_key = derive_subkey(key.bytes, "rankcast frame cipher");
  int size_bytes = static_cast<int>(input.size());
  check_openssl_call(
      context &&
      EVP_EncryptInit_ex2(context.get(), EVP_aes_256_ctr(), cipher_key.data(), tag.data(), nullptr) == 1 &&
      EVP_EncryptUpdate(context.get(), output.data(), &size_bytes, input.data(), size_bytes) == 1);
}

}  // namespace

Digest make_embargo_salt(const PrivateKey& private_key, const Digest& source_digest,
                         uint64_t withdrawal_time) {
  Bytes message(source_digest.begin(), source_digest.end());
  ByteWriter(message).write_integer(withdrawal_time);
  Digest salt = compute_hmac(derive_subkey(private_key.bytes, "rankcast embargo salt"), message);
  store_big_endian(salt.data(), withdrawal_time, sizeof withdrawal_time);
  return salt;
}

uint64_t get_salt_withdrawal_time(const Digest& salt) {
  return load_big_endian(salt.data(), sizeof(uint64_t));
}

ReleaseKey derive_release_key(const PrivateKey& private_key, std::string_view name, const Digest& salt) {
  Bytes message(salt.begin(), salt.end());
  ByteWriter(message).write_string(name);
  return {compute_hmac(derive_subkey(private_key.bytes, "rankcast release key"), message)};
}

Digest compute_key_digest(const ReleaseKey& key) { return derive_subkey(key.bytes, "rankcast key digest"); }

Bytes encrypt_frame(const ReleaseKey& key, ByteSpan plaintext) {
  Bytes frame = compute_frame_tag(key, plaintext);
  frame.resize(kFrameTagBytes + plaintext.size());
  apply_keystream(key, ByteSpan(frame).first(kFrameTagBytes), plaintext,
                  MutableByteSpan(frame).subspan(kFrameTagBytes));
  return frame;
}

std::optional<Bytes> decrypt_frame(const ReleaseKey& key, ByteSpan frame) {
  if (frame.size() < kFrameTagBytes) return std::nullopt;
  const ByteSpan tag = frame.first(kFrameTagBytes);
  Bytes plaintext(frame.size() - kFrameTagBytes);
  apply_keystream(key, tag, frame.subspan(kFrameTagBytes), plaintext);
  if (!is_equal_constant_time(tag, compute_frame_tag(key, plaintext))) return std::nullopt;
  return plaintext;
}

}  // namespace rankcast
