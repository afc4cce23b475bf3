// GMAC from the Intel Multi-Buffer Crypto library, which exists only for x86-64. With VPCLMULQDQ, it is
// almost four times as fast as OpenSSL 3.0 (journal/cold-ingest.md).
#pragma once

#include "wire/gmac.hpp"

namespace rankcast {

/// Returns OpenSSL's implementation if the build lacks the library, or the CPU lacks AES-NI.
std::unique_ptr<Gmac> make_fastest_gmac(Gmac::Key key);

}  // namespace rankcast
