// Keeps SIGXFSZ from ending the application, on whichever thread a file grows.
#pragma once

#include <pthread.h>

#include <cerrno>
#include <csignal>

namespace rankcast {

/// Returns the result of `system_call`, which only fails with EFBIG above the file size limit.
auto call_without_file_size_signal(const auto& system_call) {
  sigset_t signals;
  sigset_t previous_signals;
  ::sigemptyset(&signals);
  ::sigaddset(&signals, SIGXFSZ);
  ::pthread_sigmask(SIG_BLOCK, &signals, &previous_signals);
  const auto result = system_call();
  const int error_number = errno;
  if (const timespec timeout{}; result < 0 && error_number == EFBIG)
    ::sigtimedwait(&signals, nullptr, &timeout);
  ::pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
  errno = error_number;
  return result;
}

}  // namespace rankcast
