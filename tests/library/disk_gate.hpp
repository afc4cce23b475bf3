// Holds the file operations of worker threads, so that a test can keep a fetch or a publish in a short phase.
// The linker redirects the calls of the C library to disk_gate.cpp.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>

namespace rankcast {

enum class DiskAccess : uint8_t { kRead, kWrite, kSync };

/// At most one exists at a time. It never holds the thread that has created it, or that of a fetch's
/// callbacks.
class DiskGate {
 public:
  using Filter = std::function<bool(DiskAccess, const std::filesystem::path&)>;

  /// Holds each operation for which `filter` is true.
  explicit DiskGate(Filter filter);
  DiskGate(const DiskGate&) = delete;
  DiskGate& operator=(const DiskGate&) = delete;

  /// Releases all operations.
  ~DiskGate();

  /// Releases the operations that were already held at the previous call. Each operation is thus held for a
  /// whole interval between two calls.
  static void release_older_operations();
};

}  // namespace rankcast
