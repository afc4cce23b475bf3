#include "update/outputs/verifying_output.hpp"

#include "client/output_comparison.hpp"
#include "update/commit/commit_log.hpp"
#include "update/outputs/format_dispatcher.hpp"
#include "update/plan/shared_path_planner.hpp"
#include "update/reader/tree_output.hpp"
#include "update/scan/local_tree.hpp"

namespace rankcast {
namespace {

struct VerificationTarget {
  FileSystem* file_system;
  std::filesystem::path path;
  VerificationReport* report;
};

/// `local` must differ from an entry of `expected_type`.
std::string_view describe_damage(EntryType expected_type, const LocalEntry& local) {
  if (!local.type) return "missing";
  if (local.has_same_content) return "wrong mode";
  const bool are_files = is_file_type(local.type) && is_file_type(expected_type);
  return are_files || local.type == expected_type ? "wrong content" : "wrong type";
}

class TreeVerifier final : public TreeOutput {
 public:
  TreeVerifier(Executor& executor, VerificationTarget target)
      : TreeOutput(executor), target_(std::move(target)) {}

  [[nodiscard]] std::optional<FetchProgress> get_progress() const override {
    FetchProgress progress = progress_;
    progress.verified_bytes = progress.resumed_bytes = intact_bytes_;
    return progress;
  }

 private:
  void read_tree(RemoteTree& tree, DiskTasks& tasks, DiskTasks::Completion completion) override {
    const FileTable& files = tree.get_index().files;
    progress_ = {.size_bytes = files.get_stream_size(),
                 .content_hash = tree.get_version_hash(),
                 .phase = OutputPhase::kScanning};
    intact_bytes_ = 0;
    const auto scan_entries = [this, &tasks, &files, completion = std::move(completion)](TimePoint /*now*/) {
      local_->scan_entries(
          tasks, [&](PieceIndex index) { intact_bytes_ += files.get_piece_range(index).size_bytes; },
          completion);
    };
    tasks.run_task(DiskQueue::kScanAndCommit, [this, &tree] { return open_local_tree(tree); }, scan_entries);
  }

  Result<> open_local_tree(const RemoteTree& tree) {
    const TreeIndex& index = tree.get_index();
    FileSystem& file_system = *target_.file_system;
    Result<LocalRoot> root = LocalRoot{target_.path};
    unsupplied_paths_.clear();
    if (!index.file_hash) {
      auto installed = read_installed_versions(file_system, target_.path, tree.make_provenance({}), index);
      // The records can be private to the owner of the output.
      if (!installed && installed.error().file_cause == FileErrorCause::kAccessDenied)
        installed = InstalledVersions();
      RANKCAST_RETURN_IF_ERROR(installed);
      root = find_local_root(file_system, target_.path, *installed, index);
      RANKCAST_RETURN_IF_ERROR(root);
      auto paths = find_unsupplied_paths(file_system, *root, *installed, index.files);
      RANKCAST_RETURN_IF_ERROR(paths);
      unsupplied_paths_ = std::move(*paths);
    }
    local_.emplace(file_system, *root, index).require_read_access();
    return {};
  }

  Result<> commit_tree() override {
    const TreeIndex& index = local_->get_index();
    if (!index.file_hash) local_->detect_fixed_modes();
    VerificationReport& report = *target_.report;
    report = {.is_update_in_progress = has_unfinished_commit(*target_.file_system, target_.path),
              .summary = summarize_tree(index.files, index.file_hash)};
    for (const TreeEntry& entry : index.files.get_entries()) {
      const LocalEntry& local = local_->get_entry(index.files.get_entry_index(entry));
      const bool is_overridden = local_->get_root().overridden_files.contains(entry.get_path());
      // The scan has read the copy in the store instead.
      if (const auto path =
              is_overridden ? unsupplied_paths_.find(entry.get_path()) : unsupplied_paths_.end();
          path != unsupplied_paths_.end()) {
        report.damaged_entries.push_back({path->first, describe_damage(entry.type, {path->second})});
        continue;
      }
      if (is_overridden && entry.type == EntryType::kLink) continue;
      const bool has_mode = !local.has_fixed_mode && !index.file_hash && !is_overridden;
      if (local.has_same_content && (local.type == entry.type || !has_mode)) continue;
      report.damaged_entries.push_back({index.file_hash ? target_.path.filename().string() : entry.get_path(),
                                        describe_damage(entry.type, local)});
    }
    return {};
  }

  VerificationTarget target_;
  std::optional<LocalTree> local_;
  std::map<std::string, std::optional<EntryType>> unsupplied_paths_;  ///< See find_unsupplied_paths().
  FetchProgress progress_;
  std::atomic<uint64_t> intact_bytes_ = 0;
};

class PlainFileVerifier final : public FetchOutput {
 public:
  PlainFileVerifier(Executor& executor, VerificationTarget target)
      : target_(std::move(target)), tasks_(executor, [this](TimePoint now, const Result<>& result) {
          result ? listener_->handle_output_progress(now, 0) : listener_->handle_output_result(now, result);
        }) {}

  void begin_content(TimePoint now, std::shared_ptr<const Manifest> manifest,
                     FetchOutputListener& listener) override {
    listener_ = &listener;
    tasks_.cancel_tasks(now, [this, manifest = std::move(manifest)](TimePoint /*now*/) {
      manifest_ = manifest;
      tasks_.run_task(
          DiskQueue::kScanAndCommit, [this] { return open_target(); },
          std::bind_front(&PlainFileVerifier::compare_target, this));
    });
  }

  void handle_generation(TimePoint /*now*/, const GenerationKey& /*key*/,
                         std::shared_ptr<const Generation> /*generation*/) override {}
  void commit_content(TimePoint now) override { listener_->handle_output_result(now, {}); }
  void discard_content(TimePoint now) override { tasks_.cancel_tasks(now); }
  [[nodiscard]] bool has_pending_work() const override { return tasks_.has_tasks(); }

 private:
  /// Leaves `file_` null if the target differs in its type or size.
  Result<> open_target() {
    const auto status = target_.file_system->get_status(target_.path);
    RANKCAST_RETURN_IF_ERROR(status);
    local_ = *status ? LocalEntry{get_entry_type(**status)} : LocalEntry();
    file_.reset();
    if (!is_file_type(local_.type) || (*status)->size_bytes != manifest_->size_bytes) return {};
    return target_.file_system->open_file(target_.path, OpenMode::kRead).map([&](const auto& file) {
      file_ = file;
    });
  }

  void compare_target(TimePoint now) {
    const auto finish = std::bind_front(&PlainFileVerifier::finish_comparison, this);
    file_ ? compare_output(tasks_, *file_, *manifest_, finish) : finish(now, false);
  }

  void finish_comparison(TimePoint now, bool is_equal) {
    *target_.report = {};
    if (!is_equal)
      target_.report->damaged_entries = {
          {target_.path.filename().string(), describe_damage(EntryType::kFile, local_)}};
    listener_->handle_output_progress(now, is_equal ? manifest_->size_bytes : 0);
    listener_->handle_output_verified(now);
  }

  VerificationTarget target_;
  DiskTasks tasks_;
  FetchOutputListener* listener_ = nullptr;
  std::shared_ptr<const Manifest> manifest_;
  LocalEntry local_;
  std::shared_ptr<File> file_;
};

}  // namespace

std::string VerificationReport::describe_differences() const {
  std::string text = is_update_in_progress ? "\n  update in progress" : "";
  for (const auto& [path, reason] : damaged_entries) text += fmt::format("\n  {}: {}", reason, path);
  return text;
}

std::unique_ptr<FileOutput> make_verifying_output(FileSystem& file_system, Executor& executor,
                                                  const std::filesystem::path& path,
                                                  VerificationReport& report) {
  const VerificationTarget target{&file_system, remove_trailing_separator(path), &report};
  return make_format_dispatcher(executor, {std::make_shared<PlainFileVerifier>(executor, target),
                                           std::make_shared<TreeVerifier>(executor, target)});
}

}  // namespace rankcast
