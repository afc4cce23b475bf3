// A node's signature, with the certificate that lets any other node verify it.
#pragma once

#include "base/serialization.hpp"
#include "identity/identity.hpp"

namespace rankcast {

struct CertifiedSignature {
  Bytes certificate_der;
  Signature signature{};
  bool operator==(const CertifiedSignature&) const = default;
};

/// Returns the certificate if `root` has issued it, and its key has signed `message`.
std::optional<NodeCertificate> verify_certified_signature(const CertifiedSignature& signature,
                                                          ByteSpan message, const RootOfTrust& root);

void write_certified_signature(ByteWriter& writer, const CertifiedSignature& signature);
CertifiedSignature read_certified_signature(ByteReader& reader);

}  // namespace rankcast
