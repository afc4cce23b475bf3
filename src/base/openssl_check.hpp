// OpenSSL calls with valid arguments fail only because of the environment, so a failure is no assertion.
#pragma once

#include <stdexcept>

namespace rankcast {

inline void check_openssl_call(bool is_successful) {
  if (is_successful) return;
  throw std::runtime_error(
      "OpenSSL is out of memory or lacks an algorithm; check the limits of the process (ulimit -v and -d) "
      "and its configuration (OPENSSL_CONF)");
}

}  // namespace rankcast
