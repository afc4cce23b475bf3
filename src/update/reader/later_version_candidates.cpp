#include "update/reader/later_version_candidates.hpp"

#include "client/channel_state.hpp"
#include "update/commit/commit_log.hpp"
#include "update/commit/staged_versions.hpp"
#include "update/state/installed_file.hpp"

namespace rankcast {
namespace {

/// Of each record of a release before 0.5.0. A name costs a lookup.
constexpr size_t kMaxCandidateNameCount = 32;

class CandidateList {
 public:
  CandidateList(FileSystem& file_system, const LaterVersionQuery& query)
      : file_system_(&file_system), query_(&query) {}

  Result<> add_installed_directories(const Provenance& target) {
    const auto records = read_version_records(*file_system_, query_->output_path);
    RANKCAST_RETURN_IF_ERROR(records);
    const bool has_own_record = std::ranges::any_of(*records, [&](const VersionRecord& record) {
      return !record.provenance.is_from_earlier_release && replaces_version(target, record.provenance);
    });
    for (const VersionRecord& record : *records) {
      Provenance provenance = record.provenance;
      if (!provenance.is_from_earlier_release) {
        if (replaces_version(target, provenance))
          add_candidate({provenance.version_name, false, provenance}, provenance.channels);
      } else if (!has_own_record && (!provenance.statement || replaces_version(target, provenance))) {
        provenance.statement.reset();  // That of an identified record can lack its predecessors.
        const std::set<std::string>& names = provenance.names;
        for (auto name =
                 std::prev(names.end(), std::min<ptrdiff_t>(std::ssize(names), kMaxCandidateNameCount));
             name != names.end(); ++name)
          add_candidate({*name, false, provenance}, unknown_channels_);
      }
    }
    return {};
  }

  Result<> add_installed_file() {
    for (const std::filesystem::path& directory : query_->channel_directories) {
      if (directory.parent_path() == query_->output_path) continue;
      const Result<InstalledFile> file = read_installed_file(*file_system_, directory, query_->output_path);
      if (!file && file.error().file_cause == FileErrorCause::kAccessDenied) continue;
      RANKCAST_RETURN_IF_ERROR(file);
      if (file->version_name.empty()) continue;
      add_candidate({file->version_name}, file->channels);
      return {};
    }
    // Releases before 0.6.0 have written no record.
    const auto records = load_all_channel_records(*file_system_, query_->channel_directories, {});
    RANKCAST_RETURN_IF_ERROR(records);
    for (const NameRecord& record : *records) {
      const ChannelPointer* pointer = record.get_channel_pointer();
      if (pointer != nullptr && record.get_name() != query_->requested_name)
        add_candidate({pointer->target.name}, unknown_channels_);
    }
    return {};
  }

  Result<> add_staged_versions(const Provenance* target) {
    const auto versions = StateDirectory::find_checked_path(*file_system_, query_->output_path)
                              .and_then(std::bind_front(read_staged_versions, std::ref(*file_system_)));
    RANKCAST_RETURN_IF_ERROR(versions);
    for (const StagedVersion& staged : *versions) {
      if (target == nullptr ? staged.directory.kind != StagedKind::kFile
                            : !staged.commit || !replaces_version(*target, staged.commit->plan.provenance))
        continue;
      const auto publication = read_staged_publication(*file_system_, staged.directory);
      RANKCAST_RETURN_IF_ERROR(publication);
      if (publication->is_withdrawn || publication->version.name.empty()) continue;
      const Result<> source = check_staged_source(*file_system_, query_->output_path, staged.directory.path);
      if (!source && source.error().code == ErrorCode::kNotFound) continue;
      RANKCAST_RETURN_IF_ERROR(source);
      LaterCandidate candidate{publication->version.name, true};
      if (staged.commit) candidate.provenance = staged.commit->plan.provenance;
      add_candidate(candidate,
                    staged.commit ? candidate.provenance->channels : std::set{publication->requested_name});
    }
    return {};
  }

  std::vector<LaterCandidate> take_candidates() { return std::move(candidates_); }

 private:
  /// For kUnknownChannel, the target of the requested channel before the upgrade counts.
  void add_candidate(const LaterCandidate& candidate, const std::set<std::string>& channels) {
    if (!candidate.name.starts_with('/') || candidate.name == query_->requested_name ||
        channels.contains(query_->requested_name))
      return;
    for (const std::filesystem::path& directory : query_->channel_directories) {
      if (channels.contains(kUnknownChannel) &&
          std::ranges::count(load_earlier_channel_targets(*file_system_, directory, query_->requested_name),
                             candidate.name, &ContentReference::name) > 0)
        return;
    }
    candidates_.push_back(candidate);
  }

  FileSystem* file_system_;
  const LaterVersionQuery* query_;
  std::set<std::string> unknown_channels_{kUnknownChannel};
  std::vector<LaterCandidate> candidates_;
};

}  // namespace

Result<std::vector<LaterCandidate>> list_later_candidates(FileSystem& file_system,
                                                          const LaterVersionQuery& query,
                                                          const Provenance* target) {
  const auto status = file_system.get_status(query.output_path);
  RANKCAST_RETURN_IF_ERROR(status);
  CandidateList list(file_system, query);
  if (*status && (*status)->is_directory == (target != nullptr))
    RANKCAST_RETURN_IF_ERROR(target != nullptr ? list.add_installed_directories(*target)
                                               : list.add_installed_file());
  RANKCAST_RETURN_IF_ERROR(list.add_staged_versions(target));
  return list.take_candidates();
}

tl::unexpected<Error> make_uncommitted_error(const std::filesystem::path& output_path,
                                             const LaterCandidate& later_version) {
  return make_error(ErrorCode::kConflict, "the later version {} is staged for {}; commit or discard it",
                    later_version.name, output_path.string());
}

Result<> check_kept_directory(FileSystem& file_system, const std::filesystem::path& output_path,
                              const ShortHash& table_hash, const LaterCandidate& later_version) {
  const auto records = read_version_records(file_system, output_path);
  RANKCAST_RETURN_IF_ERROR(records);
  const auto record = std::ranges::find_if(
      *records, [&](const VersionRecord& other) { return other.provenance.table_hash == table_hash; });
  if (record == records->end()) return make_uncommitted_error(output_path, later_version);
  const auto make_repair_error = [&](std::string_view problem) {
    return make_error(ErrorCode::kConflict, "{} keeps the later version {}, but {}; fetch that version",
                      output_path.string(), later_version.name, problem);
  };
  const auto marker = file_system.get_link_status(output_path / kUpdateMarkerName);
  RANKCAST_RETURN_IF_ERROR(marker);
  if (*marker) return make_repair_error("has parts of two versions");
  for (const TreeEntry& entry : record->files.get_entries()) {
    const auto status = file_system.get_link_status(output_path / entry.get_path());
    RANKCAST_RETURN_IF_ERROR(status);
    if (!*status) return make_repair_error(fmt::format("{} is missing", entry.get_path()));
  }
  return {};
}

}  // namespace rankcast
