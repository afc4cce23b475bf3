#include "wire/protocol.hpp"

namespace rankcast {

std::string_view to_string(Role role) {
  constexpr std::array<std::string_view, 4> kNames = {"client", "router", "origin", "publisher"};
  return kNames.at(static_cast<size_t>(role));
}

std::string_view to_string(NackReason reason) {
  constexpr std::array<std::string_view, 6> kDescriptions = {
      "no route to an origin",  "not closer to an origin", "overloaded",
      "generation unavailable", "invalid request",         "cancelled"};
  return kDescriptions.at(static_cast<size_t>(reason));
}

}  // namespace rankcast
