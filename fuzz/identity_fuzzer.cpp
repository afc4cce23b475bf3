// The identity file, a certificate, a revocation, and the first flight that either side of TLS receives.
#include "identity/identity.hpp"
#include "identity/revocation.hpp"

namespace rankcast {
namespace {

void fuzz_identity(ByteSpan input) {
  static const IdentityPointer kIdentity = enroll_self({}, Role::kRouter);
  if (const auto identity = parse_identity(as_string_view(input))) {
    RANKCAST_ASSERT((*identity)->verify_certificate((*identity)->get_certificate_der()) ==
                    (*identity)->get_certificate());
  }
  RANKCAST_ASSERT(!kIdentity->verify_certificate(input));

  ByteReader reader(input);
  RANKCAST_ASSERT(!is_revocation_valid(read_node_revocation(reader), kIdentity->get_root_key()));

  for (const TlsSide side : {TlsSide::kClient, TlsSide::kServer}) {
    const auto handshake = kIdentity->start_handshake(side, {});
    if (side == TlsSide::kClient) handshake->exchange_flight({});
    handshake->exchange_flight(input);
    RANKCAST_ASSERT(handshake->get_peer_certificate() == nullptr);
  }
}

}  // namespace
}  // namespace rankcast

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  rankcast::fuzz_identity({data, size});
  return 0;
}
