// Releases before 0.5.0 have recorded no statement, and either no name or also those of other components.
// Only the file table of such a record is reliable. This finds the published versions with those tables.
#pragma once

#include "update/reader/remote_tree.hpp"
#include "update/state/version_records.hpp"

namespace rankcast {

class EarlierRecordSearch {
 public:
  /// It receives the fetched version, with its `earlier_target_tables`, and the identified versions for
  /// save_reconciled_records().
  using ResultHandler = std::function<void(const Provenance&, const std::vector<Provenance>&)>;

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
    const VersionRecord* record =
        nullptr;  ///< That has the name. It is null for an earlier target of the channel.
  };

  Result<> list_candidates(FileSystem& file_system, const std::filesystem::path& output_path,
                           const std::vector<std::filesystem::path>& channel_directories);
  void identify_table(const std::string& name, const ComponentStatement& statement, const FileTable& files);
  Result<> identify_cached_predecessors(FileSystem& file_system, const std::filesystem::path& output_path);
  [[nodiscard]] bool is_replaced(const VersionRecord& record) const {
    return replaces_version(provenance_, record.provenance);
  }
  [[nodiscard]] bool is_needed(const Candidate& candidate) const;
  void look_up_next_candidate();
  void fetch_file_table(const std::shared_ptr<const Manifest>& content, bool is_channel_target);

  DiskTasks* tasks_;
  RemoteTree* remote_;
  ResultHandler handler_;
  Provenance provenance_;
  std::vector<VersionRecord> records_;
  std::set<const VersionRecord*>
      sharing_records_;  ///< Those whose rank decides a path of the fetched version.
  std::vector<Provenance> identified_versions_;
  std::vector<Candidate> candidates_;  ///< The next one is last.
  Pack pack_;
  Pack raw_pack_;
  std::optional<ComponentStatement> statement_;  ///< Of `pack_`.
  std::vector<FrameRequest> index_requests_;
};

}  // namespace rankcast
