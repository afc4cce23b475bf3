// Loads the system's libcurl into an application that may have its own TLS library.
#pragma once

#include "base/result.hpp"

namespace rankcast {

/// Returns a function of libcurl or of its dependencies.
Result<void*> load_system_curl_function(const char* name);

}  // namespace rankcast
