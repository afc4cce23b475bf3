// An OpenSSL library context that takes its random bytes from the caller. TLS then has no global random
// source, and one seed gives one simulation trace.
#pragma once

#include <openssl/types.h>

#include "base/random.hpp"

namespace rankcast {

/// An operation of this context that needs random bytes fails outside a SeededRandomScope.
OSSL_LIB_CTX* get_seeded_library();

/// Supplies the random bytes of get_seeded_library() on this thread.
class SeededRandomScope {
 public:
  explicit SeededRandomScope(SecureRandom& random);
  SeededRandomScope(const SeededRandomScope&) = delete;
  SeededRandomScope& operator=(const SeededRandomScope&) = delete;
  ~SeededRandomScope();
};

}  // namespace rankcast
