// A set of contents, such as those that one revocation erases.
#pragma once

#include <set>

#include "base/identifiers.hpp"

namespace rankcast {

using ContentSet = std::set<ContentId>;

}  // namespace rankcast
