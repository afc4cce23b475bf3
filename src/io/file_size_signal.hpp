// Keeps SIGXFSZ from ending the application, on whichever thread a file grows.
#pragma once

#include "io/blocked_signal.hpp"

namespace rankcast {

/// Returns the result of `system_call`, which only fails with EFBIG above the file size limit.
auto call_without_file_size_signal(const auto& system_call) {
  const BlockedSignal signal(SIGXFSZ);
  const auto result = system_call();
  if (result < 0 && errno == EFBIG) signal.discard_signal();
  return result;
}

}  // namespace rankcast
