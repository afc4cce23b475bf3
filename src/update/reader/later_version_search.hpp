// Decides whether a channel of preloads declines its target: it does if a published version that descends
// from the target is installed or staged, and the channel has never led to that version. See
// docs/components.md.
#pragma once

#include "content/name_record.hpp"
#include "update/reader/later_version_candidates.hpp"
#include "update/reader/remote_tree.hpp"

namespace rankcast {

class LaterVersionSearch {
 public:
  /// It receives the name of the later version, or an empty string.
  using ResultHandler = std::function<void(TimePoint, const std::string& later_version_name)>;

  /// `target` has its index, unless it is a plain file.
  LaterVersionSearch(FileSystem& file_system, DiskTasks& tasks, RemoteTree& target, LaterVersionQuery query,
                     ResultHandler handler)
      : file_system_(&file_system),
        tasks_(&tasks),
        target_(&target),
        query_(std::move(query)),
        handler_(std::move(handler)) {}

  /// It changes nothing. A task fails with ErrorCode::kConflict if the target is declined, but the output
  /// lacks a whole version that is at least as late.
  void find_version();

 private:
  using Step = void (LaterVersionSearch::*)();

  Result<> list_candidates();

  /// Runs `work` in the background, and then `step`. A lookup must not start inside the handler of another.
  void run_step(Step step, DiskTasks::Work work = [] { return Result<>(); });
  void skip_candidate();
  void look_up_candidate();
  void handle_record(const RecordPointer& record);
  void check_ancestors();
  void check_files();
  void check_output();
  void report_candidate(const DiskTasks::Work& check);

  FileSystem* file_system_;
  DiskTasks* tasks_;
  RemoteTree* target_;
  LaterVersionQuery query_;
  ResultHandler handler_;
  std::optional<Provenance> target_provenance_;  ///< Of a directory.
  VersionIdentity target_identity_;
  std::deque<LaterCandidate> candidates_;  ///< The current one is first.
  std::optional<RemoteTree> candidate_tree_;
};

}  // namespace rankcast
