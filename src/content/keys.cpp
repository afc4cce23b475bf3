#include "content/keys.hpp"

#include <openssl/err.h>
#include <openssl/evp.h>
#include <openssl/pem.h>

#include <algorithm>

#include "base/openssl_check.hpp"
#include "content/key_handles.hpp"
#include "content/name.hpp"

namespace rankcast {
namespace {

using ContextHandle = OpensslHandle<EVP_MD_CTX, EVP_MD_CTX_free>;

constexpr size_t kMaxPemBytes = size_t{64} * 1024;
constexpr const char* kRootKeyLabel = "RANKCAST NETWORK PUBLIC KEY";

template <class Key>
Result<Key> export_key(const EVP_PKEY* handle, decltype(&EVP_PKEY_get_raw_public_key) get_raw_key) {
  Key key;
  size_t size_bytes = kKeyBytes;
  if (handle == nullptr || EVP_PKEY_is_a(handle, "ED25519") != 1 ||
      get_raw_key(handle, key.bytes.data(), &size_bytes) != 1) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the key is not an Ed25519 key; create one with `rankcast keygen` or `openssl genpkey "
                      "-algorithm ed25519`");
  }
  return key;
}

/// Returns an empty handle if `text` has no key of the kind that `read_key` reads.
KeyHandle read_pem(std::string_view text, decltype(&PEM_read_bio_PUBKEY) read_key) {
  KeyHandle handle(read_key(open_pem_text(text).get(), nullptr, refuse_passphrase, nullptr));
  ERR_clear_error();
  return handle;
}

}  // namespace

KeyHandle import_key(const PrivateKey& key) {
  KeyHandle handle(EVP_PKEY_new_raw_private_key(EVP_PKEY_ED25519, nullptr, key.bytes.data(), kKeyBytes));
  check_openssl_call(handle != nullptr);
  return handle;
}

KeyHandle import_key(const PublicKey& key) {
  return KeyHandle(EVP_PKEY_new_raw_public_key(EVP_PKEY_ED25519, nullptr, key.bytes.data(), kKeyBytes));
}

Result<PublicKey> export_public_key(const EVP_PKEY* key) {
  return export_key<PublicKey>(key, EVP_PKEY_get_raw_public_key);
}

BufferHandle open_pem_text(std::string_view text) {
  std::string pem(trim_text(text).substr(0, kMaxPemBytes));
  // RFC 7468 also permits lines that end with CR alone, which OpenSSL does not read.
  if (pem.find('\n') == std::string::npos) std::ranges::replace(pem, '\r', '\n');
  BufferHandle buffer(BIO_new(BIO_s_mem()));
  check_openssl_call(buffer && BIO_write(buffer.get(), pem.data(), static_cast<int>(pem.size())) >= 0);
  return buffer;
}

std::string write_pem(const std::function<int(BIO*)>& write_object) {
  const BufferHandle buffer(BIO_new(BIO_s_mem()));
  check_openssl_call(write_object(buffer.get()) == 1);
  std::string text(BIO_ctrl_pending(buffer.get()), '\0');
  BIO_read(buffer.get(), text.data(), static_cast<int>(text.size()));
  return text;
}

Signer::Signer(const PrivateKey& private_key)
    : key_(import_key(private_key)), public_key_(export_public_key(key_.get()).value()) {}

PublicKey derive_public_key(const PrivateKey& private_key) { return Signer(private_key).get_public_key(); }

Signature sign_message(const PrivateKey& private_key, ByteSpan message) {
  return Signer(private_key).sign_message(message);
}

Signature Signer::sign_message(ByteSpan message) const {
  const ContextHandle context(EVP_MD_CTX_new());
  Signature signature{};
  size_t size_bytes = signature.size();
  check_openssl_call(EVP_DigestSignInit(context.get(), nullptr, nullptr, nullptr, key_.get()) == 1);
  check_openssl_call(
      EVP_DigestSign(context.get(), signature.data(), &size_bytes, message.data(), message.size()) == 1);
  return signature;
}

bool is_signature_valid(const PublicKey& public_key, ByteSpan message, const Signature& signature) {
  const KeyHandle key = import_key(public_key);
  const ContextHandle context(EVP_MD_CTX_new());
  check_openssl_call(context && key &&
                     EVP_DigestVerifyInit(context.get(), nullptr, nullptr, nullptr, key.get()) == 1);
  errno = 0;
  if (EVP_DigestVerify(context.get(), signature.data(), signature.size(), message.data(), message.size()) ==
      1)
    return true;
  check_openssl_call(errno != ENOMEM);  // OpenSSL reports a failed allocation as a wrong signature.
  return false;
}

std::string format_private_key_pem(const PrivateKey& private_key) {
  return write_pem([&](BIO* buffer) {
    return PEM_write_bio_PrivateKey(buffer, import_key(private_key).get(), nullptr, nullptr, 0, nullptr,
                                    nullptr);
  });
}

Result<PrivateKey> parse_private_key_pem(std::string_view text) {
  if (const KeyHandle key = read_pem(text, PEM_read_bio_PrivateKey)) {
    return export_key<PrivateKey>(key.get(), EVP_PKEY_get_raw_private_key);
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
  if (text.find(kPublicKeyPemHeader) != text.rfind(kPublicKeyPemHeader)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "found several public keys; give each key in its own file");
  }
  if (const KeyHandle key = read_pem(text, PEM_read_bio_PUBKEY)) {
    return export_public_key(key.get());
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "expected a PEM public key (BEGIN PUBLIC KEY), such as publisher.pub");
}

std::string format_pem_block(const char* label, ByteSpan bytes) {
  return write_pem([&](BIO* buffer) {
    return PEM_write_bio(buffer, label, "", bytes.data(), static_cast<int>(bytes.size())) > 0 ? 1 : 0;
  });
}

std::optional<Bytes> parse_pem_block(const char* label, std::string_view text) {
  uint8_t* data = nullptr;
  long size_bytes = 0;  // NOLINT(google-runtime-int)
  const bool is_valid = PEM_bytes_read_bio(&data, &size_bytes, nullptr, label, open_pem_text(text).get(),
                                           refuse_passphrase, nullptr) == 1;
  const std::unique_ptr<uint8_t, void (*)(uint8_t*)> owner(data, [](uint8_t* bytes) { OPENSSL_free(bytes); });
  ERR_clear_error();
  return is_valid ? std::optional(Bytes(data, data + size_bytes)) : std::nullopt;
}

std::string format_root_key_pem(const PublicKey& root_key) {
  return format_pem_block(kRootKeyLabel, root_key.bytes);
}

Result<std::vector<PublicKey>> parse_root_keys_pem(std::string_view text) {
  const std::string header = fmt::format("-----BEGIN {}", kRootKeyLabel);
  std::vector<PublicKey> root_keys;
  for (size_t offset = text.find(header); offset != std::string_view::npos;
       offset = text.find(header, offset + 1)) {
    const std::optional<Bytes> bytes = parse_pem_block(kRootKeyLabel, text.substr(offset));
    if (!bytes || bytes->size() != kKeyBytes)
      return make_error(ErrorCode::kInvalidArgument,
                        "the network's public key is damaged; write it again with `rankcast export-key`");
    std::ranges::copy(*bytes, root_keys.emplace_back().bytes.begin());
  }
  return root_keys;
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
