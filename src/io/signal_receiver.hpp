// Receives process signals synchronously. For programs only: a library must not change the signal mask.
#pragma once

#include <csignal>
#include <initializer_list>

#include "io/file_descriptor.hpp"

namespace rankcast {

class SignalReceiver {
 public:
  /// Blocks `signal_numbers` for the rest of the process's life. Construct it before any other thread starts.
  SignalReceiver(std::initializer_list<int> signal_numbers);

  /// Waits for the next signal and returns its number.
  [[nodiscard]] int wait_for_signal() const;

  /// Returns a descriptor for EventLoop::watch_descriptor(). While it is readable, wait_for_signal() does not
  /// block.
  [[nodiscard]] int get_descriptor() const { return descriptor_.get(); }

 private:
  FileDescriptor descriptor_;
};

/// Makes a write to a closed pipe or past the file size limit return an error instead of ending the process.
void ignore_write_signals();

}  // namespace rankcast
