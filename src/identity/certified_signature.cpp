#include "identity/certified_signature.hpp"

namespace rankcast {

std::optional<NodeCertificate> verify_certified_signature(const CertifiedSignature& signature,
                                                          ByteSpan message, const RootOfTrust& root) {
  std::optional<NodeCertificate> certificate = root.verify_certificate(signature.certificate_der);
  if (certificate &&
      !root.make_verifying_key(certificate->public_key).has_signed(message, signature.signature))
    return std::nullopt;
  return certificate;
}

void write_certified_signature(ByteWriter& writer, const CertifiedSignature& signature) {
  writer.write_sized_bytes(signature.certificate_der);
  writer.write_bytes(signature.signature);
}

CertifiedSignature read_certified_signature(ByteReader& reader) {
  const ByteSpan der = reader.read_bytes(reader.read_varint(kMaxCertificateBytes));
  return {Bytes(der.begin(), der.end()), reader.read_array<kSignatureBytes>()};
}

}  // namespace rankcast
