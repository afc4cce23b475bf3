#include "update/output.hpp"

#include <utility>

#include "base/task_scope.hpp"
#include "update/state_directory.hpp"
#include "update/tree_output.hpp"
#include "update/tree_update.hpp"

namespace rankcast {
namespace {

/// Holds the reason if the output path cannot be a regular file.
using FileStaging = Result<std::shared_ptr<StagingArea>>;

class TreeInstaller final : public TreeOutput {
 public:
  TreeInstaller(FileSystem& file_system, Executor& executor, const std::filesystem::path& output_path,
                const FileStaging& staging)
      : TreeOutput(executor),
        file_system_(&file_system),
        output_path_(output_path),
        file_(staging.map([&](const auto& area) { return make_file_installation(area, output_path); })),
        directory_(make_directory_installation(file_system, output_path)) {}

  [[nodiscard]] std::optional<FetchProgress> get_progress() const override {
    if (!has_index() || !update_) return FetchProgress();
    FetchProgress progress = update_->get_progress();
    progress.content_hash = content_hash_;
    return progress;
  }

  void remove_unused_staging(bool is_discarded) {
    const auto remove =
        is_discarded ? &Installation::remove_staged_data : &Installation::remove_empty_staging;
    if (file_) std::invoke(remove, *file_);
    std::invoke(remove, directory_);
  }

 private:
  Bytes read_installed_index() override {
    return StateDirectory::read_installed_index(*file_system_, output_path_);
  }

  void read_tree(RemoteTree& tree, DiskTasks& tasks, DiskTasks::Completion completion) override {
    const std::optional<Digest>& file_hash = tree.get_index().file_hash;
    content_hash_ = file_hash.value_or(tree.get_manifest().content_hash);
    update_.reset();
    if (file_hash && !file_) {
      tasks.run_task(DiskQueue::kScanAndCommit, [this] { return tl::unexpected(file_.error()); }, {});
    } else {
      update_.emplace(*file_system_, tasks, tree, file_hash ? **file_ : *directory_, std::move(completion));
    }
  }

  Result<> commit_tree() override { return update_->commit_update(); }

  FileSystem* file_system_;
  std::filesystem::path output_path_;
  Result<std::unique_ptr<Installation>> file_;
  std::unique_ptr<Installation> directory_;
  std::optional<TreeUpdate> update_;
  Digest content_hash_{};
};

/// Forwards each call to the output for the format of the current content.
class FormatDispatcher final : public FileOutput {
 public:
  FormatDispatcher(FileSystem& file_system, Executor& executor, const std::filesystem::path& output_path,
                   const FileStaging& staging)
      : barrier_(executor),
        plain_output_(staging.map([&](const auto& area) { return make_file_output(area, executor); })),
        tree_output_(file_system, executor, output_path, staging) {}

  void begin_content(TimePoint now, std::shared_ptr<const Manifest> manifest,
                     FetchOutputListener& listener) override {
    const auto begin_output = [this, manifest = std::move(manifest), &listener](TimePoint time) {
      const bool is_tree = manifest->format == ContentFormat::kTree;
      if (!is_tree && !plain_output_) {
        listener.handle_output_result(time, tl::unexpected(plain_output_.error()));
        return;
      }
      output_ = is_tree ? static_cast<FetchOutput*>(&tree_output_) : plain_output_->get();
      output_->begin_content(time, manifest, listener);
    };
    if (!std::exchange(has_begun_, true)) {
      begin_output(now);
      return;
    }
    // Both outputs write the same staging file, so the running tasks of the previous one must end first.
    stop_output(now);
    const auto finish_queue = join_completions(kFileOutputQueueCount, begin_output);
    for (size_t index = 0; index < kFileOutputQueueCount; ++index) {
      barrier_.submit_task(
          index, [] { return true; }, [=](TimePoint time, bool /*result*/) { finish_queue(time); });
    }
  }

  void handle_generation(TimePoint now, const GenerationKey& key,
                         std::shared_ptr<const Generation> generation) override {
    if (output_ != nullptr) output_->handle_generation(now, key, std::move(generation));
  }

  void commit_content(TimePoint now) override { output_->commit_content(now); }

  void discard_content(TimePoint now) override {
    is_discarded_ = true;
    stop_output(now);
  }

  [[nodiscard]] bool is_backlogged() const override { return output_ != nullptr && output_->is_backlogged(); }
  [[nodiscard]] bool has_pending_work() const override {
    return tree_output_.has_pending_work() || (plain_output_ && (*plain_output_)->has_pending_work());
  }
  [[nodiscard]] std::optional<FetchProgress> get_progress() const override {
    return output_ != nullptr ? output_->get_progress() : std::nullopt;
  }

  void remove_unused_staging() override { tree_output_.remove_unused_staging(is_discarded_); }

 private:
  void stop_output(TimePoint now) {
    barrier_.discard_completions();
    if (output_ != nullptr) std::exchange(output_, nullptr)->discard_content(now);
  }

  TaskScope barrier_;
  Result<std::unique_ptr<FileOutput>> plain_output_;
  TreeInstaller tree_output_;
  FetchOutput* output_ = nullptr;
  bool has_begun_ = false;
  bool is_discarded_ = false;
};

}  // namespace

Result<std::unique_ptr<FileOutput>> open_output(FileSystem& file_system, Executor& executor,
                                                const std::filesystem::path& output_path, uint64_t fetch_id) {
  const FileStaging staging = StagingArea::open(file_system, output_path, fetch_id).map([](StagingArea area) {
    return std::make_shared<StagingArea>(std::move(area));
  });
  const auto status = file_system.get_status(output_path).value_or(std::nullopt);
  if (status ? !status->is_directory : output_path.has_filename()) RANKCAST_RETURN_IF_ERROR(staging);
  return std::make_unique<FormatDispatcher>(
      file_system, executor, output_path.has_filename() ? output_path : output_path.parent_path(), staging);
}

}  // namespace rankcast
