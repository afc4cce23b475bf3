#pragma once

namespace rankcast {

/// Returns the release of this build, such as "1.2.3".
const char* get_release_version();

}  // namespace rankcast
