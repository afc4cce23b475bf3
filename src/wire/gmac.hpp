// AES-128-GMAC, which authenticates the packets between nodes.
#pragma once

#include <array>
#include <memory>

#include "base/bytes.hpp"

namespace rankcast {

inline constexpr size_t kGmacBytes = 16;

class Gmac {
 public:
  using Key = std::span<const uint8_t, 16>;
  using Nonce = std::array<uint8_t, 12>;

  virtual ~Gmac() = default;

  /// Writes kGmacBytes to `tag`.
  virtual void compute_tag(const Nonce& nonce, ByteSpan message, uint8_t* tag) = 0;

  /// Returns an instance with the same key, which another thread can use.
  [[nodiscard]] virtual std::unique_ptr<Gmac> clone() const = 0;
};

using GmacFactory = std::unique_ptr<Gmac> (*)(Gmac::Key key);

std::unique_ptr<Gmac> make_openssl_gmac(Gmac::Key key);

/// Calls the process's factory, which is make_openssl_gmac() by default.
std::unique_ptr<Gmac> make_gmac(Gmac::Key key);

/// Thread-safe. The daemons install a faster implementation, whose library a client need not link.
void set_gmac_factory(GmacFactory factory);

}  // namespace rankcast
