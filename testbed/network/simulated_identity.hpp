// An identity without public-key cryptography, which would take most of the CPU time of a small simulation.
// Its certificates, signatures and flights have the real sizes, and any change invalidates them, but they are
// not secure. See journal/node-identities.md.
#pragma once

#include "identity/identity.hpp"

namespace rankcast::testbed {

/// Returns nullptr for Role::kClient. The result authenticates only to other simulated identities.
IdentityPointer make_simulated_identity(const NetworkKey& network_key, Role role,
                                        std::string_view name = kSelfEnrolledName);

}  // namespace rankcast::testbed
