// What a router tells a client about itself and about other routers.
#pragma once

#include <vector>

#include "base/address.hpp"

namespace rankcast {

inline constexpr size_t kMaxReferredRouters = 12;

enum class RouterLoad : uint8_t {
  kNormal,
  kBusy,      ///< Near its CPU or egress limit.
  kDraining,  ///< It serves only the clients that have no other router.
};

struct ReferredRouter {
  SocketAddress address;
  bool is_remote = false;  ///< Other routers have a longer prefix of the client's address.

  bool operator==(const ReferredRouter&) const = default;
};

struct Referral {
  RouterLoad load = RouterLoad::kNormal;  ///< Of the sender.
  bool is_remote = false;                 ///< Of the sender.
  bool is_redirect = false;               ///< A client that starts here should use the first of `routers`.
  std::vector<ReferredRouter> routers;

  bool operator==(const Referral&) const = default;
};

}  // namespace rankcast
