// What the commands need from the operating system besides the Platform.
#pragma once

#include <chrono>
#include <cstdio>
#include <filesystem>
#include <memory>
#include <optional>

namespace rankcast {

/// Makes the standard streams usable, and a failed write an error instead of a signal.
void prepare_standard_streams();

/// Returns whether stderr is a terminal that can erase lines.
bool has_capable_terminal();

std::optional<size_t> find_column_count(std::FILE* stream);

/// Returns the user's directory for caches, or an empty path.
std::filesystem::path get_cache_directory();

/// An event that a request to end the process, such as Ctrl-C, also sets. Construct it before any thread
/// starts.
class InterruptibleEvent {
 public:
  InterruptibleEvent();
  ~InterruptibleEvent();

  /// Thread-safe.
  void set_event() const;

  /// Returns whether the event is set.
  [[nodiscard]] bool wait_for_event(std::chrono::milliseconds timeout) const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace rankcast
