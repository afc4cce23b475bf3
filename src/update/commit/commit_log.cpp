#include "update/commit/commit_log.hpp"

#include "update/state/state_file.hpp"

namespace rankcast {
namespace {

constexpr std::array<std::string_view, 4> kLogNames{"commit.restoring", "commit.removing",
                                                    "commit.installing", "commit.committed"};

/// It exists only while it equals the log.
constexpr std::string_view kLogCopyName = "commit-copy";

}  // namespace

std::filesystem::path CommitLog::get_path(CommitPhase phase) const {
  return state_path_ / kLogNames.at(static_cast<size_t>(phase));
}

Result<std::optional<CommitPhase>> CommitLog::find_phase() const {
  for (size_t count = kLogNames.size(); count > 0; --count) {
    const auto phase = static_cast<CommitPhase>(count - 1);
    const auto status = file_system_->get_link_status(get_path(phase));
    RANKCAST_RETURN_IF_ERROR(status);
    if (*status) return phase;
  }
  return std::nullopt;
}

Result<std::optional<StoredCommit>> CommitLog::read_plan(CommitPhase phase) const {
  auto commit = read_state_file(*file_system_, get_path(phase)).map(parse_commit_plan);
  if (!commit || *commit || find_phase() != phase) return commit;
  return read_state_file(*file_system_, state_path_ / kLogCopyName).map(parse_commit_plan);
}

Result<> CommitLog::write_plan(CommitPhase phase, const CommitPlan& plan, const TreeIndex& index) const {
  return write_copied_state_file(*file_system_, get_path(phase), state_path_ / kLogCopyName,
                                 std::bind_front(write_commit_plan, std::cref(plan), std::cref(index)));
}

Result<> CommitLog::set_phase(CommitPhase phase, const CommitPlan& plan, const TreeIndex& index) const {
  const auto current_phase = find_phase();
  RANKCAST_RETURN_IF_ERROR(current_phase);
  if (!*current_phase) return write_plan(phase, plan, index);
  if (**current_phase != phase)
    RANKCAST_RETURN_IF_ERROR(file_system_->rename_file(get_path(**current_phase), get_path(phase)));
  return file_system_->sync_directory(state_path_);
}

Result<> CommitLog::remove_plan() const {
  const auto phase = find_phase();
  RANKCAST_RETURN_IF_ERROR(phase);
  if (!*phase) return {};
  RANKCAST_RETURN_IF_ERROR(file_system_->remove_file(state_path_ / kLogCopyName));
  RANKCAST_RETURN_IF_ERROR(file_system_->remove_file(get_path(**phase)));
  return file_system_->sync_directory(state_path_);
}

Result<> create_update_marker(FileSystem& file_system, const std::filesystem::path& root) {
  const std::filesystem::path path = root / kUpdateMarkerName;
  const auto status = file_system.get_link_status(path);
  RANKCAST_RETURN_IF_ERROR(status);
  if (!*status)
    RANKCAST_RETURN_IF_ERROR(file_system.open_replacement_file(path, OpenMode::kReadWriteOrCreate, {}));
  return file_system.sync_directory(root);
}

bool has_unfinished_commit(FileSystem& file_system, const std::filesystem::path& output_path) {
  if (!file_system.get_status(output_path).value_or(std::nullopt)) return false;
  if (file_system.get_link_status(output_path / kUpdateMarkerName).value_or(std::nullopt)) return true;
  const std::optional<CommitPhase> phase =
      CommitLog(file_system, StateDirectory::find_path(file_system, output_path))
          .find_phase()
          .value_or(std::nullopt);
  return phase && phase < CommitPhase::kCommitted;
}

}  // namespace rankcast
