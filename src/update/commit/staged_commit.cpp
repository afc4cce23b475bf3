#include "update/commit/staged_commit.hpp"

#include <ranges>

#include "base/geometry.hpp"
#include "tree/preload_plan.hpp"
#include "update/commit/staged_versions.hpp"
#include "update/commit/update_planning.hpp"
#include "update/commit/version_commit.hpp"
#include "update/state/installed_file.hpp"
#include "update/state/state_file.hpp"

namespace rankcast {
namespace {

tl::unexpected<Error> make_unstaged_error(const std::filesystem::path& output_path) {
  return make_error(ErrorCode::kNotFound, "no version is staged for {}", output_path.string());
}

tl::unexpected<Error> make_damaged_record_error(const std::filesystem::path& path) {
  return make_error(ErrorCode::kIo, "{} is damaged or unreadable", path.string());
}

Result<> commit_staged_file(const StateDirectory& state, uint64_t fetch_id) {
  const Result<Bytes> record =
      read_state_file(state.get_file_system(), state.get_path() / kStagedFileRecordName);
  RANKCAST_RETURN_IF_ERROR(record);
  if (record->empty()) return make_damaged_record_error(state.get_path() / kStagedFileRecordName);
  ByteReader reader(*record);
  const uint64_t size_bytes = reader.read_varint(kMaxContentBytes);
  const Digest file_hash = reader.read_array<kDigestBytes>();
  auto staging = StagingArea::open(state.get_file_system(), state.get_output_path(), fetch_id);
  RANKCAST_RETURN_IF_ERROR(staging);
  // A fetch stages nothing if the output already has the content.
  if (File* output = staging->get_existing_output(); output != nullptr &&
                                                     staging->get_existing_size() == size_bytes &&
                                                     has_file_hash(*output, size_bytes, file_hash) == true) {
    return staging->keep_existing_output(file_hash);
  }
  Result<std::optional<uint64_t>> staged_bytes = std::nullopt;
  while (staged_bytes && !*staged_bytes) staged_bytes = staging->prepare_data_file(0);
  RANKCAST_RETURN_IF_ERROR(staged_bytes);
  // The commit would truncate the download of a larger version, which has replaced the staged one.
  if (*staged_bytes > size_bytes && has_file_hash(staging->get_data_file(), size_bytes, file_hash) == false)
    return make_unstaged_error(state.get_output_path());
  if (*staged_bytes >= size_bytes) return staging->commit_output(size_bytes, file_hash);
  std::ignore = staging->remove_if_empty();
  return make_error(ErrorCode::kIo, "the staged copy of {} is missing or truncated",
                    state.get_output_path().string());
}

/// Fails if the output has been removed since the staging of an update, or if a copy with a later version has
/// replaced it.
Result<> check_staged_output(const StateDirectory& state, const StagedVersion& staged) {
  const CommitPlan& plan = staged.commit->plan;
  const Result<bool> exists = has_output_directory(state.get_file_system(), state.get_output_path());
  RANKCAST_RETURN_IF_ERROR(exists);
  if (!*exists) return plan.is_first_installation ? Result<>() : make_unstaged_error(state.get_output_path());
  const auto records = read_version_records(state.get_file_system(), state.get_output_path());
  RANKCAST_RETURN_IF_ERROR(records);
  for (const VersionRecord& record : *records) {
    // A staged rollback has the name of the version that it replaces, unless an earlier release has installed
    // that. The copy of such an installation has no records.
    if (!record.provenance.is_from_earlier_release &&
        !plan.provenance.names.contains(record.provenance.version_name) &&
        precedes_version(plan.provenance, identify_version(staged.get_index()).hash, record.provenance)) {
      RANKCAST_RETURN_IF_ERROR(remove_staged_directory(state, staged.directory.path));
      return make_error(ErrorCode::kNotFound, "{} is no longer staged for {}, which now has the later {}",
                        plan.name, state.get_output_path().string(), record.provenance.version_name);
    }
  }
  return {};
}

Result<> check_staged_version(const StateDirectory& state, const StagedVersion& staged) {
  RANKCAST_RETURN_IF_ERROR(
      check_staged_source(state.get_file_system(), state.get_output_path(), staged.directory.path));
  if (staged.directory.kind == StagedKind::kFile) return {};
  return staged.commit ? check_staged_output(state, staged)
                       : make_damaged_record_error(staged.directory.path / kStagedPlanName);
}

Result<> commit_staged_version(const StateDirectory& state, StagingLocations& locations,
                               const StagedVersion& staged, uint64_t fetch_id) {
  if (!staged.commit) {
    const auto publication = read_staged_publication(state.get_file_system(), staged.directory);
    RANKCAST_RETURN_IF_ERROR(publication);
    return commit_staged_file(state, fetch_id).map([&] {
      record_installed_file(state.get_file_system(), publication->channel_directory, state.get_output_path(),
                            publication->version.name, publication->requested_name);
      std::ignore = remove_staged_directory(state, staged.directory.path);
    });
  }
  Result<CommitPlan> plan = plan_staged_update(state, locations, staged.get_index(), staged.commit->plan,
                                               staged.commit->index.files);
  RANKCAST_RETURN_IF_ERROR(plan);
  // The disk can have filled since the staging, and the log needs about the space of this copy.
  RANKCAST_RETURN_IF_ERROR(state.get_file_system().remove_file(staged.directory.path / kStagedPlanCopyName));
  return commit_version(state, locations, staged.get_index(), *plan);
}

/// Fails if the commit of `staged` would now fail. Its plan gets the times of the staged files, so that the
/// commit does not read them again.
Result<> rehearse_commit(const StateDirectory& state, StagingLocations& locations, StagedVersion& staged) {
  FileSystem& file_system = state.get_file_system();
  auto& [staged_plan, staged_index] = staged.commit.value();
  const FileTable& files = staged.get_index().files;
  const Result<CommitPlan> plan =
      plan_staged_update(state, locations, staged.get_index(), staged_plan, staged_index.files);
  RANKCAST_RETURN_IF_ERROR(plan);
  std::vector<std::filesystem::path> paths;
  for (const TreeEntry& entry : files.get_entries()) {
    EntryPlan entry_plan = plan->entries[files.get_entry_index(entry)];
    if (entry_plan.action != EntryAction::kInstall || !is_file_type(entry.type)) continue;
    const std::filesystem::path& path =
        paths.emplace_back(locations.get_staged_path(*plan, entry, entry_plan));
    const auto status = file_system.get_link_status(path);
    RANKCAST_RETURN_IF_ERROR(status);
    const Result<bool> is_intact =
        *status ? check_entry_content(file_system, path, **status, get_listed_content(files, entry),
                                      entry_plan.verified_times, TimeComparison::kBothTimes)
                : false;
    RANKCAST_RETURN_IF_ERROR(is_intact);
    if (!*is_intact) {
      return make_error(ErrorCode::kIo, "the staged copy of {} has changed since {} was staged",
                        (state.get_output_path() / entry.get_path()).string(), plan->name);
    }
    const std::optional<size_t> index = staged_index.files.find_entry(entry.get_path());
    if (index && staged_plan.entries[*index].action == EntryAction::kInstall)
      staged_plan.entries[*index].verified_times = entry_plan.verified_times;
  }
  // The commit syncs only the staged files without times.
  return file_system.sync_shared_paths(paths.size(), [&](size_t index) { return paths[index]; });
}

/// Components that were staged together can depend on each other, so each is checked before the first change.
Result<> commit_versions(const StateDirectory& state, StagingLocations& locations,
                         std::span<StagedVersion> versions, uint64_t fetch_id) {
  for (const StagedVersion& staged : versions) RANKCAST_RETURN_IF_ERROR(check_staged_version(state, staged));
  for (StagedVersion& staged : versions | std::views::drop(1)) {
    if (staged.commit) RANKCAST_RETURN_IF_ERROR(rehearse_commit(state, locations, staged));
  }
  for (const StagedVersion& staged : versions)
    RANKCAST_RETURN_IF_ERROR(commit_staged_version(state, locations, staged, fetch_id));
  return {};
}

/// Returns the other staged versions. `withdrawn_version` gets one of the removed ones.
Result<std::vector<StagedVersion>> remove_withdrawn_versions(const StateDirectory& state,
                                                             ContentReference& withdrawn_version) {
  return remove_staged_versions(state, [&](const StagedVersion& staged) {
    return read_staged_publication(state.get_file_system(), staged.directory)
        .map([&](const StagedPublication& publication) {
          if (publication.is_withdrawn) withdrawn_version = publication.version;
          return publication.is_withdrawn;
        });
  });
}

/// Without a log, a staged version can repair an output that has parts of two versions.
Result<RecoveryAction> recover_before_commit(const StateDirectory& state, StagingLocations& locations) {
  const auto phase = CommitLog(state.get_file_system(), state.get_path()).find_phase();
  RANKCAST_RETURN_IF_ERROR(phase);
  const auto directories = list_staged_directories(state.get_file_system(), state.get_path());
  RANKCAST_RETURN_IF_ERROR(directories);
  return *phase || directories->empty() ? recover_directory(state, locations) : RecoveryAction::kNone;
}

Result<> commit_staged_versions(const StateDirectory& state, StagingLocations& locations, uint64_t fetch_id) {
  const Result<RecoveryAction> action = recover_before_commit(state, locations);
  RANKCAST_RETURN_IF_ERROR(action);
  ContentReference withdrawn_version;
  auto versions = remove_withdrawn_versions(state, withdrawn_version);
  RANKCAST_RETURN_IF_ERROR(versions);
  if (versions->empty()) {
    if (*action == RecoveryAction::kCompleted) return {};
    if (withdrawn_version.name.empty()) return make_unstaged_error(state.get_output_path());
    return make_error(ErrorCode::kNotFound,
                      "{} is no longer staged for {}, because it is withdrawn or replaced",
                      to_string(withdrawn_version), state.get_output_path().string());
  }
  if (*action == RecoveryAction::kRolledBack) {
    return make_error(ErrorCode::kIo, "the interrupted commit of {} has failed, and is rolled back",
                      state.get_output_path().string());
  }
  return commit_versions(state, locations, *versions, fetch_id);
}

}  // namespace

Result<bool> commit_due_versions(const StateDirectory& state, StagingLocations& locations) {
  Result<bool> is_due = has_due_version(state.get_file_system(), state.get_output_path());
  if (is_due != true) return is_due;
  ContentReference withdrawn_version;
  auto versions = remove_withdrawn_versions(state, withdrawn_version);
  RANKCAST_RETURN_IF_ERROR(versions);
  std::erase_if(*versions, [](const StagedVersion& staged) { return !staged.directory.is_due; });
  Result<> result = commit_versions(state, locations, *versions, 0);
  if (!result && result.error().file_cause == FileErrorCause::kOther) {
    return make_error(
        ErrorCode::kConflict,
        "{} has only some of the versions that were staged together: {}\n  fetch the others, or "
        "discard them",
        state.get_output_path().string(), result.error().message);
  }
  return result.map([] { return true; });
}

Result<> record_staged_file(FileSystem& file_system, const std::filesystem::path& output_path,
                            StagingArea& staging, uint64_t size_bytes, const Digest& file_hash,
                            const SourceRecorder& record_source) {
  RANKCAST_RETURN_IF_ERROR(staging.sync_data());
  const Result<StateDirectory> state = StateDirectory::open(file_system, output_path);
  RANKCAST_RETURN_IF_ERROR(state);
  RANKCAST_RETURN_IF_ERROR(CommitLog(file_system, state->get_path()).remove_plan());
  RANKCAST_RETURN_IF_ERROR(remove_all_staged_directories(*state));
  RANKCAST_RETURN_IF_ERROR(record_source(state->get_path()));
  return write_state_file(file_system, state->get_path() / kStagedFileRecordName,
                          [&](const BlockHandler& handle_block) {
                            Bytes fields;
                            ByteWriter(fields).write_varint(size_bytes);
                            handle_block(fields);
                            handle_block(file_hash);
                          });
}

Result<std::vector<std::string>> commit_staged_output(FileSystem& file_system,
                                                      const std::filesystem::path& output_path,
                                                      uint64_t fetch_id) {
  const auto status = StateDirectory::find_checked_path(file_system, output_path)
                          .and_then(std::bind_front(&FileSystem::get_status, &file_system));
  RANKCAST_RETURN_IF_ERROR(status);
  if (!*status) return make_unstaged_error(output_path);
  const Result<StateDirectory> state = StateDirectory::open(file_system, output_path);
  RANKCAST_RETURN_IF_ERROR(state);
  StagingLocations locations(*state);
  Result<> result = commit_staged_versions(*state, locations, fetch_id);
  state->remove_if_empty();
  if (!result && result.error().code == ErrorCode::kIo)
    result.error().message += "\n  a fetch repairs this, and reuses the staged data";
  return result.map([&] { return locations.get_displaced_paths(); });
}

}  // namespace rankcast
