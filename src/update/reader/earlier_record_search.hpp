// Releases before 0.5.0 have recorded no statement, and either no name or also those of other components.
// Only the file table of such a record is reliable. This finds the tables of published versions that the
// fetch replaces.
#pragma once

#include "update/reader/remote_tree.hpp"
#include "update/state/version_records.hpp"

namespace rankcast {

class EarlierRecordSearch {
 public:
  /// It receives the provenance with `earlier_target_tables`, and with the tables of its own component as
  /// adopted ones.
  using ResultHandler = std::function<void(const Provenance&)>;

  /// `remote` is the version that the fetch installs.
  EarlierRecordSearch(DiskTasks& tasks, RemoteTree& remote, ResultHandler handler)
      : tasks_(&tasks), remote_(&remote), handler_(std::move(handler)) {}

  /// Uses the network only if the output has such a record.
  void identify_records(FileSystem& file_system, const std::filesystem::path& output_path,
                        const std::string& requested_name,
                        const std::vector<std::filesystem::path>& channel_directories);

 private:
  struct Candidate {
    ContentReference version;
    bool is_channel_target = false;  ///< Otherwise it counts only if it states the same component.
  };

  void adopt_table(const FileTable& files);
  void adopt_cached_predecessors(FileSystem& file_system, const std::filesystem::path& output_path);
  void add_recorded_names(std::span<const VersionRecord> records);
  [[nodiscard]] bool is_replaced(const VersionRecord& record) const {
    return replaces_version(provenance_, record.provenance);
  }
  void look_up_next_candidate();
  void fetch_file_table(const std::shared_ptr<const Manifest>& content, bool is_channel_target);

  DiskTasks* tasks_;
  RemoteTree* remote_;
  ResultHandler handler_;
  Provenance provenance_;
  std::vector<VersionRecord> records_;
  std::vector<Candidate> candidates_;  ///< The next one is last.
  Pack pack_;
  Pack raw_pack_;
  std::vector<FrameRequest> index_requests_;
};

}  // namespace rankcast
