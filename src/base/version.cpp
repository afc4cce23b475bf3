#include "base/version.hpp"

namespace rankcast {

const char* get_release_version() { return RANKCAST_VERSION; }

}  // namespace rankcast
