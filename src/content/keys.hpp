// Ed25519 keys, the network key, and their text forms.
// The parse functions accept CRLF, a byte order mark and surrounding whitespace. Their errors are
// kInvalidArgument and never quote the input; the caller adds the path.
#pragma once

#include "base/digest.hpp"
#include "base/result.hpp"

struct evp_pkey_st;

namespace rankcast {

inline constexpr size_t kKeyBytes = 32;
inline constexpr size_t kSignatureBytes = 64;
using Signature = std::array<uint8_t, kSignatureBytes>;

struct PublicKey {
  std::array<uint8_t, kKeyBytes> bytes{};
  auto operator<=>(const PublicKey&) const = default;
};

/// Any 32 random bytes are a private key.
struct PrivateKey {
  std::array<uint8_t, kKeyBytes> bytes{};
};

/// Imports a key once, which halves the cost of each signature.
class Signer {
 public:
  explicit Signer(const PrivateKey& private_key);
  [[nodiscard]] const PublicKey& get_public_key() const { return public_key_; }
  [[nodiscard]] Signature sign_message(ByteSpan message) const;

 private:
  std::shared_ptr<evp_pkey_st> key_;
  PublicKey public_key_;
};

PublicKey derive_public_key(const PrivateKey& private_key);
Signature sign_message(const PrivateKey& private_key, ByteSpan message);
bool is_signature_valid(const PublicKey& public_key, ByteSpan message, const Signature& signature);

/// Unencrypted PKCS #8, as `openssl genpkey -algorithm ed25519` writes it.
std::string format_private_key_pem(const PrivateKey& private_key);
Result<PrivateKey> parse_private_key_pem(std::string_view text);

inline constexpr std::string_view kPublicKeyPemHeader = "-----BEGIN PUBLIC KEY";

/// SubjectPublicKeyInfo, as `openssl pkey -pubout` writes it.
std::string format_public_key_pem(const PublicKey& public_key);
Result<PublicKey> parse_public_key_pem(std::string_view text);

std::string format_pem_block(const char* label, ByteSpan bytes);

/// Returns the bytes of the first block with `label`.
std::optional<Bytes> parse_pem_block(const char* label, std::string_view text);

/// The public key of a network's root has its own PEM label, so that it is never taken for a publisher's.
std::string format_root_key_pem(const PublicKey& root_key);

/// Returns all such keys, and skips other PEM blocks.
Result<std::vector<PublicKey>> parse_root_keys_pem(std::string_view text);

/// One line of 64 hexadecimal digits, as `openssl rand -hex 32` writes it.
std::string format_network_key(const NetworkKey& network_key);
Result<NetworkKey> parse_network_key(std::string_view text);

}  // namespace rankcast
