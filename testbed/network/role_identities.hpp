// One self-enrolled identity per role. Simulated nodes share them, because enrolling takes milliseconds.
#pragma once

#include <map>

#include "identity/identity.hpp"

namespace rankcast::testbed {

class RoleIdentities {
 public:
  explicit RoleIdentities(const NetworkKey& network_key) {
    for (const Role role : {Role::kClient, Role::kRouter, Role::kOrigin, Role::kPublisher})
      identities_[role] = enroll_self(network_key, role);
  }

  /// Returns nullptr for Role::kClient.
  [[nodiscard]] const IdentityPointer& get_identity(Role role) const { return identities_.at(role); }

 private:
  std::map<Role, IdentityPointer> identities_;
};

}  // namespace rankcast::testbed
