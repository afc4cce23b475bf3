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

/// Returns the times of `status`, or nullopt if a write at this moment could leave them unchanged, because
/// they are in the current tick of the file system's clock. Call it before the file is read.
inline std::optional<FileTimes> get_stable_times(FileSystem& file_system, const FileStatus& status,
                                                 TimeComparison comparison) {
  const std::optional<int64_t> now_ns = file_system.get_clock_time_ns();
  const auto is_recent = [&](int64_t time_ns) {
    // Kernels advance the time every 16 ms or less. FAT has 2 s, and exFAT drivers have 10 ms to 2 s.
    const int64_t tick_ns = time_ns % 10'000'000 == 0 ? 2'100'000'000 : 20'000'000;
    return now_ns && time_ns > *now_ns - tick_ns && time_ns < *now_ns + tick_ns;
  };
  if (is_recent(status.modification_time_ns) ||
      (comparison == TimeComparison::kBothTimes && is_recent(status.change_time_ns)))
    return std::nullopt;
  return get_file_times(status);
}

}  // namespace rankcast
