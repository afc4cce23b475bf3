// Runs the steps of a packer on several threads. Results do not depend on the thread count.
#pragma once

#include <atomic>
#include <functional>

#include "base/bytes.hpp"
#include "base/result.hpp"

namespace rankcast {

/// Any thread may read it.
struct PackProgress {
  std::atomic<const char*> label = "scanning";
  std::atomic<uint64_t> completed_bytes = 0;
  std::atomic<uint64_t> total_bytes = 0;
  std::atomic<bool> is_cancelled = false;  ///< Any thread may set it.

  void begin_step(const char* step_label, uint64_t step_bytes) {
    completed_bytes = 0;
    total_bytes = step_bytes;
    label = step_label;
  }

  /// Fails if `is_cancelled`.
  Result<> add_completed_bytes(uint64_t size_bytes) {
    completed_bytes += size_bytes;
    if (is_cancelled) return make_error(ErrorCode::kOther, "interrupted");
    return {};
  }
};

/// Calls `work` for each index below `job_count`, until a call fails. The caller is one of the threads.
Result<> run_in_parallel(size_t thread_count, size_t job_count, const std::function<Result<>(size_t)>& work);

/// Calls `produce` in parallel, and `consume` for one result at a time, in the order of the indexes.
Result<> run_in_order(size_t thread_count, size_t job_count,
                      const std::function<Result<Bytes>(size_t)>& produce,
                      const std::function<Result<>(ByteSpan)>& consume);

}  // namespace rankcast
