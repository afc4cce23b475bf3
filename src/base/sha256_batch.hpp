// SHA-256 of several messages at once.
#pragma once

#include "base/digest.hpp"

namespace rankcast {

/// Returns the digest of each message. Each SHA instruction of x86-64 waits for the previous one, so two
/// messages take little longer than one. OpenSSL has no such interface, and that of
/// ipsec-mb ends at 64 KiB (journal/cold-ingest.md).
std::vector<Digest> compute_sha256_batch(std::span<const ByteSpan> messages);

}  // namespace rankcast
