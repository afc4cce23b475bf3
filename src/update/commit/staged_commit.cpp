#include "update/commit/staged_commit.hpp"

#include "base/geometry.hpp"
#include "update/commit/staging_planner.hpp"
#include "update/commit/version_commit.hpp"
#include "update/state/parked_versions.hpp"
#include "update/state/staged_source.hpp"
#include "update/state/state_file.hpp"

namespace rankcast {
namespace {

constexpr std::string_view kStagedFileRecordName = "staged-file";

tl::unexpected<Error> make_unstaged_error(const std::filesystem::path& output_path) {
  return make_error(ErrorCode::kNotFound, "no version is staged for {}", output_path.string());
}

Result<> commit_staged_file(const StateDirectory& state, ByteSpan record, uint64_t fetch_id) {
  ByteReader reader(record);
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

Result<> commit_staged_version(const StateDirectory& state, StagingLocations& locations, uint64_t fetch_id) {
  FileSystem& file_system = state.get_file_system();
  auto commit = read_stored_commit(state, CommitPhase::kStaged);
  RANKCAST_RETURN_IF_ERROR(commit);
  if (*commit) {
    RANKCAST_RETURN_IF_ERROR(check_staged_source(state, state.get_path()));
    auto& [plan, index] = **commit;
    return commit_version(state, locations, index, PlanAge::kStaged, plan);
  }
  const Result<RecoveryAction> action = recover_directory(state, locations);
  RANKCAST_RETURN_IF_ERROR(action);
  if (*action == RecoveryAction::kCompleted) return {};
  const std::filesystem::path record_path = state.get_path() / kStagedFileRecordName;
  const Result<Bytes> record = read_state_file(file_system, record_path);
  RANKCAST_RETURN_IF_ERROR(record);
  if (record->empty()) return make_unstaged_error(state.get_output_path());
  RANKCAST_RETURN_IF_ERROR(check_staged_source(state, state.get_path()));
  return commit_staged_file(state, *record, fetch_id);
}

/// Also removes the parked versions that are withdrawn.
Result<std::vector<std::filesystem::path>> list_valid_parked_directories(const StateDirectory& state) {
  FileSystem& file_system = state.get_file_system();
  std::vector<std::filesystem::path> directories;
  for (const std::filesystem::path& directory : list_parked_directories(file_system, state.get_path())) {
    if (is_staged_source_withdrawn(file_system, directory)) {
      RANKCAST_RETURN_IF_ERROR(remove_parked_version(file_system, directory));
    } else {
      directories.push_back(directory);
    }
  }
  return directories;
}

Result<> commit_staged_versions(const StateDirectory& state, StagingLocations& locations, uint64_t fetch_id) {
  const auto directories = list_valid_parked_directories(state);
  RANKCAST_RETURN_IF_ERROR(directories);
  // Components that were staged together can depend on each other.
  for (const std::filesystem::path& directory : *directories)
    RANKCAST_RETURN_IF_ERROR(check_staged_source(state, directory));
  const CommitLog log(state.get_file_system(), state.get_path());
  Result<> result = commit_staged_version(state, locations, fetch_id);
  if (!result && result.error().code == ErrorCode::kNotFound && !directories->empty() &&
      log.find_phase() == std::nullopt)
    result = {};
  for (const std::filesystem::path& directory : *directories) {
    RANKCAST_RETURN_IF_ERROR(result);
    RANKCAST_RETURN_IF_ERROR(unpark_version(state, directory));
    result = commit_staged_version(state, locations, fetch_id);
  }
  return result;
}

}  // namespace

Result<> select_staged_version(const StateDirectory& state, const Provenance& provenance) {
  FileSystem& file_system = state.get_file_system();
  const auto is_other_component = [&](const CommitPlan& plan) {
    return plan.provenance.statement && !supersedes_pending_version(provenance, plan.provenance);
  };
  const auto staged = read_stored_commit(state, CommitPhase::kStaged);
  RANKCAST_RETURN_IF_ERROR(staged);
  if (*staged) {
    const auto& [plan, index] = **staged;
    // After a failed commit, the plan can have entries of other components.
    if (!is_other_component(plan) || plan.recorded_index) return {};
    RANKCAST_RETURN_IF_ERROR(park_staged_version(state, list_staged_entry_names(index.files, plan)));
  }
  const auto directories = list_valid_parked_directories(state);
  RANKCAST_RETURN_IF_ERROR(directories);
  for (const std::filesystem::path& directory : *directories) {
    const auto parked = CommitLog(file_system, directory).read_plan(CommitPhase::kStaged);
    RANKCAST_RETURN_IF_ERROR(parked);
    if (!*parked) RANKCAST_RETURN_IF_ERROR(remove_parked_version(file_system, directory));
    if (*parked && !is_other_component((*parked)->plan)) return unpark_version(state, directory);
  }
  return {};
}

Result<> record_staged_file(FileSystem& file_system, const std::filesystem::path& output_path,
                            StagingArea& staging, uint64_t size_bytes, const Digest& file_hash,
                            const SourceRecorder& record_source) {
  RANKCAST_RETURN_IF_ERROR(staging.sync_data());
  const Result<StateDirectory> state = StateDirectory::open(file_system, output_path);
  RANKCAST_RETURN_IF_ERROR(state);
  RANKCAST_RETURN_IF_ERROR(CommitLog(file_system, state->get_path()).remove_plan());
  RANKCAST_RETURN_IF_ERROR(remove_recursively(file_system, state->get_path() / kParkedDirectoryName));
  RANKCAST_RETURN_IF_ERROR(remove_staging_records(*state));
  RANKCAST_RETURN_IF_ERROR(record_source());
  return write_state_file(file_system, state->get_path() / kStagedFileRecordName,
                          [&](const BlockHandler& handle_block) {
                            Bytes fields;
                            ByteWriter(fields).write_varint(size_bytes);
                            handle_block(fields);
                            handle_block(file_hash);
                          });
}

Result<> remove_staging_records(const StateDirectory& state) {
  RANKCAST_RETURN_IF_ERROR(state.get_file_system().remove_file(state.get_path() / kStagedFileRecordName));
  // Without its source, the record would be committed unchecked.
  RANKCAST_RETURN_IF_ERROR(state.get_file_system().sync_directory(state.get_path()));
  return remove_staged_source(state);
}

Result<> remove_unused_staged_source(const StateDirectory& state) {
  const auto record = state.get_file_system().get_link_status(state.get_path() / kStagedFileRecordName);
  RANKCAST_RETURN_IF_ERROR(record);
  return *record || !has_staged_source(state.get_file_system(), state.get_output_path())
             ? Result<>()
             : remove_staged_source(state);
}

Result<std::vector<std::string>> commit_staged_output(FileSystem& file_system,
                                                      const std::filesystem::path& output_path,
                                                      uint64_t fetch_id) {
  const auto status = file_system.get_status(StateDirectory::find_path(file_system, output_path));
  RANKCAST_RETURN_IF_ERROR(status);
  if (!*status) return make_unstaged_error(output_path);
  const Result<StateDirectory> state = StateDirectory::open(file_system, output_path);
  RANKCAST_RETURN_IF_ERROR(state);
  StagingLocations locations(*state);
  Result<> result = commit_staged_versions(*state, locations, fetch_id);
  if (result) std::ignore = remove_staging_records(*state);
  state->remove_if_empty();
  if (!result && result.error().code == ErrorCode::kIo)
    result.error().message += "\n  a fetch repairs this, and reuses the staged data";
  return result.map([&] { return locations.get_displaced_paths(); });
}

}  // namespace rankcast
