// Detects a write to a verified file without reading it again.
#pragma once

#include "base/file_system.hpp"

namespace rankcast {

/// The times of a file when its content was last verified. A write changes them.
struct FileTimes {
  int64_t modification_time_ns = 0;
  int64_t change_time_ns = 0;
  bool operator==(const FileTimes&) const = default;
};

inline FileTimes get_file_times(const FileStatus& status) {
  return {status.modification_time_ns, status.change_time_ns};
}

/// A rename or a mode change updates the change time.
enum class TimeComparison : uint8_t { kBothTimes, kModificationTime };

inline bool has_file_times(const FileStatus& status, const FileTimes& times, TimeComparison comparison) {
  return status.modification_time_ns == times.modification_time_ns &&
         (comparison == TimeComparison::kModificationTime || status.change_time_ns == times.change_time_ns);
}

}  // namespace rankcast
