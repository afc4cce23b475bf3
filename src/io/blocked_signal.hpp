// Keeps a signal that a system call raises from ending the application, on whichever thread makes the call.
#pragma once

#include <pthread.h>

#include <cerrno>
#include <csignal>

namespace rankcast {

/// While it exists, this thread blocks `signal_number`, and the call only fails.
class BlockedSignal {
 public:
  explicit BlockedSignal(int signal_number) {
    ::sigemptyset(&signals_);
    ::sigaddset(&signals_, signal_number);
    ::pthread_sigmask(SIG_BLOCK, &signals_, &previous_signals_);
  }
  BlockedSignal(const BlockedSignal&) = delete;
  BlockedSignal& operator=(const BlockedSignal&) = delete;
  ~BlockedSignal() { ::pthread_sigmask(SIG_SETMASK, &previous_signals_, nullptr); }

  /// Discards the signal if it is pending. It preserves errno.
  void discard_signal() const {
    const int error_number = errno;
    const timespec timeout{};
    ::sigtimedwait(&signals_, nullptr, &timeout);
    errno = error_number;
  }

 private:
  sigset_t signals_{};
  sigset_t previous_signals_{};
};

}  // namespace rankcast
