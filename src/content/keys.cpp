#include "content/keys.hpp"

#include <openssl/err.h>
#include <openssl/evp.h>
#include <openssl/pem.h>

#include <algorithm>

#include "base/openssl_check.hpp"
#include "content/name.hpp"

namespace rankcast {
namespace {

using KeyHandle = std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)>;
using ContextHandle = std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)>;
using BufferHandle = std::unique_ptr<BIO, decltype(&BIO_free)>;

constexpr size_t kMaxPemBytes = size_t{64} * 1024;

KeyHandle import_key(const PrivateKey& key) {
  KeyHandle handle(EVP_PKEY_new_raw_private_key(EVP_PKEY_ED25519, nullptr, key.bytes.data(), kKeyBytes),
                   EVP_PKEY_free);
  check_openssl_call(handle != nullptr);
  return handle;
}

KeyHandle import_key(const PublicKey& key) {
  return {EVP_PKEY_new_raw_public_key(EVP_PKEY_ED25519, nullptr, key.bytes.data(), kKeyBytes), EVP_PKEY_free};
}

template <class Key>
Result<Key> export_key(const KeyHandle& handle, decltype(&EVP_PKEY_get_raw_public_key) get_raw_key) {
  Key key;
  size_t size_bytes = kKeyBytes;
  if (EVP_PKEY_is_a(handle.get(), "ED25519") != 1 ||
      get_raw_key(handle.get(), key.bytes.data(), &size_bytes) != 1) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the key is not an Ed25519 key; create one with `rankcast keygen` or `openssl genpkey "
                      "-algorithm ed25519`");
  }
  return key;
}

/// Returns an empty handle if `text` has no key of the kind that `read_key` reads.
KeyHandle read_pem(std::string_view text, decltype(&PEM_read_bio_PUBKEY) read_key) {
  const std::string pem(trim_text(text).substr(0, kMaxPemBytes));
  const BufferHandle buffer(BIO_new_mem_buf(pem.data(), static_cast<int>(pem.size())), BIO_free);
  // The default callback would prompt on the terminal.
  pem_password_cb* const refuse_passphrase = [](char*, int, int, void*) { return -1; };
  KeyHandle handle(read_key(buffer.get(), nullptr, refuse_passphrase, nullptr), EVP_PKEY_free);
  ERR_clear_error();
  return handle;
}

std::string write_pem(const std::function<int(BIO*)>& write_key) {
  const BufferHandle buffer(BIO_new(BIO_s_mem()), BIO_free);
  check_openssl_call(write_key(buffer.get()) == 1);
  std::string text(BIO_ctrl_pending(buffer.get()), '\0');
  BIO_read(buffer.get(), text.data(), static_cast<int>(text.size()));
  return text;
}

}  // namespace

PublicKey derive_public_key(const PrivateKey& private_key) {
  return export_key<PublicKey>(import_key(private_key), EVP_PKEY_get_raw_public_key).value();
}

Signature sign_message(const PrivateKey& private_key, ByteSpan message) {
  const KeyHandle key = import_key(private_key);
  const ContextHandle context(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  Signature signature{};
  size_t size_bytes = signature.size();
  check_openssl_call(EVP_DigestSignInit(context.get(), nullptr, nullptr, nullptr, key.get()) == 1);
  check_openssl_call(
      EVP_DigestSign(context.get(), signature.data(), &size_bytes, message.data(), message.size()) == 1);
  return signature;
}

bool is_signature_valid(const PublicKey& public_key, ByteSpan message, const Signature& signature) {
  const KeyHandle key = import_key(public_key);
  const ContextHandle context(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  return EVP_DigestVerifyInit(context.get(), nullptr, nullptr, nullptr, key.get()) == 1 &&
         EVP_DigestVerify(context.get(), signature.data(), signature.size(), message.data(),
                          message.size()) == 1;
}

std::string format_private_key_pem(const PrivateKey& private_key) {
  return write_pem([&](BIO* buffer) {
    return PEM_write_bio_PrivateKey(buffer, import_key(private_key).get(), nullptr, nullptr, 0, nullptr,
                                    nullptr);
  });
}

Result<PrivateKey> parse_private_key_pem(std::string_view text) {
  if (const KeyHandle key = read_pem(text, PEM_read_bio_PrivateKey)) {
    return export_key<PrivateKey>(key, EVP_PKEY_get_raw_private_key);
  }
  if (text.find("ENCRYPTED") != std::string_view::npos) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the private key is encrypted; decrypt it with `openssl pkey`");
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "expected a PEM private key (BEGIN PRIVATE KEY), such as publisher.key");
}

std::string format_public_key_pem(const PublicKey& public_key) {
  return write_pem([&](BIO* buffer) { return PEM_write_bio_PUBKEY(buffer, import_key(public_key).get()); });
}

Result<PublicKey> parse_public_key_pem(std::string_view text) {
  constexpr std::string_view kHeader = "-----BEGIN PUBLIC KEY";
  if (text.find(kHeader) != text.rfind(kHeader)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "found several public keys; give each key in its own file");
  }
  if (const KeyHandle key = read_pem(text, PEM_read_bio_PUBKEY)) {
    return export_key<PublicKey>(key, EVP_PKEY_get_raw_public_key);
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "expected a PEM public key (BEGIN PUBLIC KEY), such as publisher.pub");
}

std::string format_network_key(const NetworkKey& network_key) { return format_hex(network_key.bytes) + '\n'; }

Result<NetworkKey> parse_network_key(std::string_view text) {
  const std::optional<Bytes> bytes = parse_hex(trim_text(text));
  if (!bytes || bytes->size() != kDigestBytes) {
    return make_error(ErrorCode::kInvalidArgument,
                      "expected a network key of {} hexadecimal digits, such as network.key",
                      2 * kDigestBytes);
  }
  NetworkKey network_key;
  std::ranges::copy(*bytes, network_key.bytes.begin());
  return network_key;
}

}  // namespace rankcast
