// SHA-256 and HMAC-SHA-256.
#pragma once

#include <array>
#include <memory>

#include "base/bytes.hpp"

struct evp_mac_ctx_st;
struct evp_md_ctx_st;

namespace rankcast {

inline constexpr size_t kDigestBytes = 32;
using Digest = std::array<uint8_t, kDigestBytes>;

/// The secret from which the root key of a network derives. It enrolls and revokes nodes.
struct NetworkKey {
  Digest bytes{};
  bool operator==(const NetworkKey&) const = default;
};

/// Incremental SHA-256.
class Sha256 {
 public:
  Sha256();
  void add_bytes(ByteSpan bytes);

  /// Returns the digest and resets the state.
  Digest finish_digest();

 private:
  std::unique_ptr<evp_md_ctx_st, void (*)(evp_md_ctx_st*)> context_;
};

/// Computes any number of HMACs. Unlike compute_hmac(), it then writes no memory that other threads share.
class HmacContext {
 public:
  HmacContext();
  Digest compute_digest(ByteSpan key, ByteSpan message);

 private:
  std::unique_ptr<evp_mac_ctx_st, void (*)(evp_mac_ctx_st*)> context_;
};

Digest compute_sha256(ByteSpan bytes);
Digest compute_hmac(ByteSpan key, ByteSpan message);

/// Compares in a time that depends only on the sizes.
bool is_equal_constant_time(ByteSpan left, ByteSpan right);

}  // namespace rankcast
