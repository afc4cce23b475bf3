// Hashes an installed directory shortly before a scheduled release, so that an update with StampUse::kTrust
// trusts only recent verifications (journal/disk-pipeline.md). It needs no lock, and a failure only costs
// that.
#pragma once

#include "update/scan/local_tree.hpp"
#include "update/state/version_records.hpp"

namespace rankcast {

/// Every method runs on the node's thread. It must outlive the threads of its executor.
class PrereleaseCheck {
 public:
  PrereleaseCheck(FileSystem& file_system, Executor& executor, std::filesystem::path output_path)
      : file_system_(&file_system),
        output_path_(std::move(output_path)),
        tasks_(executor, [](TimePoint /*now*/, const Result<>& /*result*/) {}) {}

  /// Call it about once per second. `release_time_us` has a value while the fetch waits for a scheduled
  /// release. It and `unix_time_us` count from the Unix epoch.
  void advance_check(TimePoint now, uint64_t unix_time_us, std::optional<uint64_t> release_time_us);

 private:
  enum class Step : uint8_t { kIdle, kMeasuring, kWaiting, kChecking };

  void read_records(const DiskTasks::Completion& completion);
  void check_next_record();
  void record_stamps();

  FileSystem* file_system_;
  std::filesystem::path output_path_;
  DiskTasks tasks_;
  std::optional<uint64_t> release_time_us_;
  Step step_ = Step::kIdle;
  uint64_t size_bytes_ = 0;  ///< Of all components.

  // One task or its completion uses these at a time.
  std::vector<VersionRecord> records_;  ///< Those that are not checked yet.
  TreeIndex index_;
  std::optional<LocalTree> local_;
  std::vector<FileStamp> stamps_;
  uint64_t expiry_time_us_ = 0;
};

}  // namespace rankcast
