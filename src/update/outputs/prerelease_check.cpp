#include "update/outputs/prerelease_check.hpp"

#include <utility>

#include "update/plan/installed_versions.hpp"

namespace rankcast {
namespace {

/// What a slow hard disk reads. A faster disk finishes early.
constexpr uint64_t kCheckedBytesPerMicrosecond = 50;
constexpr uint64_t kStartMarginUs = 60'000'000;

/// Covers a late release, and the wait of a fetch for its turn.
constexpr uint64_t kValidityAfterReleaseUs = 900'000'000;

}  // namespace

void PrereleaseCheck::advance_check(TimePoint now, uint64_t unix_time_us,
                                    std::optional<uint64_t> release_time_us) {
  if (std::exchange(release_time_us_, release_time_us) != release_time_us) {
    step_ = Step::kIdle;
    tasks_.cancel_tasks(now);
  }
  if (!release_time_us || tasks_.has_tasks()) return;
  if (step_ == Step::kIdle) {
    step_ = Step::kMeasuring;
    read_records([this](TimePoint /*now*/) {
      size_bytes_ = 0;
      for (const VersionRecord& record : std::exchange(records_, {}))
        size_bytes_ += record.files.get_stream_size();
      step_ = Step::kWaiting;
    });
  } else if (step_ == Step::kWaiting &&
             unix_time_us + kStartMarginUs + (size_bytes_ / kCheckedBytesPerMicrosecond) >=
                 *release_time_us) {
    step_ = Step::kChecking;
    stamps_.clear();
    expiry_time_us_ = *release_time_us + kValidityAfterReleaseUs;
    // The wait can have lasted for days, with other updates.
    read_records([this](TimePoint /*now*/) { check_next_record(); });
  }
}

void PrereleaseCheck::read_records(const DiskTasks::Completion& completion) {
  const auto read_files = [this] {
    return read_version_records(*file_system_, output_path_)
        .map([this](std::vector<VersionRecord>&& records) { records_ = std::move(records); });
  };
  tasks_.run_task(DiskQueue::kScanAndCommit, read_files, completion);
}

void PrereleaseCheck::check_next_record() {
  if (records_.empty()) return;
  const auto open_tree = [this] {
    index_ = {.files = std::move(records_.front().files)};
    local_.emplace(*file_system_,
                   read_local_root(*file_system_, output_path_, records_.front().provenance, index_), index_);
    records_.erase(records_.begin());
    return Result<>();
  };
  const auto finish_scan = [this](TimePoint /*now*/) {
    tasks_.run_task(
        DiskQueue::kScanAndCommit, [this] { return Result<>().map([this] { record_stamps(); }); },
        [this](TimePoint /*now*/) { check_next_record(); });
  };
  tasks_.run_task(DiskQueue::kScanAndCommit, open_tree, [this, finish_scan](TimePoint /*now*/) {
    local_->scan_entries(tasks_, [](PieceIndex /*index*/) {}, finish_scan);
  });
}

void PrereleaseCheck::record_stamps() {
  for (const TreeEntry& entry : index_.files.get_entries()) {
    const LocalEntry& local = local_->get_entry(index_.files.get_entry_index(entry));
    if (is_file_type(entry.type) && local.has_same_content && local.has_stable_times)
      stamps_.push_back(compute_recent_stamp(index_.files, entry, local.times));
  }
  write_recent_stamps(*file_system_, output_path_, static_cast<int64_t>(expiry_time_us_ * 1000), stamps_);
  local_.reset();
  index_ = {};
}

}  // namespace rankcast
