// Proof that two stores hold a publication durably.
#pragma once

#include "content/manifest.hpp"

namespace rankcast {

inline constexpr size_t kStoreIdBytes = 16;

/// Random, and created with the store. A wiped store gets a new one.
struct StoreId {
  std::array<uint8_t, kStoreIdBytes> bytes{};
  auto operator<=>(const StoreId&) const = default;
};

/// One store's statement that it has synced a publication. It covers the name and the content ID, but not
/// the manifest's timestamp or key, so it stays valid when a publish is repeated.
struct Receipt {
  StoreId store_id;
  Digest authenticator{};  ///< An HMAC under the network key.
  bool operator==(const Receipt&) const = default;
};

struct Certificate {
  std::array<Receipt, 2> receipts;
  bool operator==(const Certificate&) const = default;
};

/// Takes the first kStoreIdBytes of `random_digest`.
StoreId make_store_id(const Digest& random_digest);
std::string to_string(const StoreId& store_id);

Receipt make_receipt(const Manifest& manifest, const StoreId& store_id, const NetworkKey& network_key);
bool is_receipt_valid(const Receipt& receipt, const Manifest& manifest, const NetworkKey& network_key);

/// Requires valid receipts from two distinct stores.
bool is_certificate_valid(const Certificate& certificate, const Manifest& manifest,
                          const NetworkKey& network_key);

/// Authenticates a certificate that is known to be genuine under a new network key.
Certificate reissue_certificate(const Certificate& certificate, const Manifest& manifest,
                                const NetworkKey& network_key);

/// These encodings have a fixed size. The enclosing file or message carries the version.
void write_receipt(ByteWriter& writer, const Receipt& receipt);
Receipt read_receipt(ByteReader& reader);
void write_certificate(ByteWriter& writer, const Certificate& certificate);
Certificate read_certificate(ByteReader& reader);

}  // namespace rankcast
