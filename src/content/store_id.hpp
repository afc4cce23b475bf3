// The identity of an origin's store.
#pragma once

#include "base/digest.hpp"
#include "base/serialization.hpp"

namespace rankcast {

inline constexpr size_t kStoreIdBytes = 16;

/// Random, and created with the store. A wiped store gets a new one.
struct StoreId {
  std::array<uint8_t, kStoreIdBytes> bytes{};
  auto operator<=>(const StoreId&) const = default;
};

/// Takes the first kStoreIdBytes of `random_digest`.
inline StoreId make_store_id(const Digest& random_digest) {
  return {ByteReader(random_digest).read_array<kStoreIdBytes>()};
}

inline std::string to_string(const StoreId& store_id) { return format_hex(store_id.bytes); }

}  // namespace rankcast
