// The base of the outputs that read a tree. It fetches the index, and the subclass continues from there.
#pragma once

#include "base/file_system.hpp"
#include "update/reader/remote_tree.hpp"

namespace rankcast {

/// It uses the executor's queues 0 to kFileOutputQueueCount - 1.
class TreeOutput : public FetchOutput {
 public:
  /// `key` replaces the release key of the manifest.
  explicit TreeOutput(Executor& executor, std::optional<ReleaseKey> key = std::nullopt);

  void begin_content(TimePoint now, std::shared_ptr<const Manifest> manifest,
                     FetchOutputListener& listener) final;

  /// Like begin_content(), for a plain file to which a rollback delta may lead from the file at
  /// `output_path`. Without one, it calls `handle_refusal`, and is then idle.
  void begin_plain_rollback(FileSystem& file_system, const std::filesystem::path& output_path, TimePoint now,
                            std::shared_ptr<const Manifest> manifest, FetchOutputListener& listener,
                            const DiskTasks::Completion& handle_refusal);

  /// Like begin_content(), for a plain file. read_tree() gets a tree without an index.
  void begin_plain_file(TimePoint now, std::shared_ptr<const Manifest> manifest,
                        FetchOutputListener& listener);
  void handle_generation(TimePoint now, const GenerationKey& key,
                         std::shared_ptr<const Generation> generation) final;
  void commit_content(TimePoint now) final;
  void discard_content(TimePoint now) final;
  [[nodiscard]] bool is_backlogged() const final { return is_reading_ && fetcher_->is_backlogged(); }
  [[nodiscard]] bool has_pending_work() const final { return tasks_.has_tasks(); }

 protected:
  /// Runs in the background. See RemoteTree::fetch_index().
  virtual Bytes read_installed_index(const IndexRating& /*rate_index*/) { return {}; }

  /// Returns whether no part of any version is local, so that the start of the content is certainly needed.
  [[nodiscard]] virtual bool needs_whole_tree() const { return false; }

  /// Called once for each content, when its index is known and no task is running. It ends in `completion`.
  /// A tree without its release key has only its footer.
  virtual void read_tree(RemoteTree& tree, DiskTasks& tasks, DiskTasks::Completion completion) = 0;

  /// Called after each successful task, once read_tree() has been called.
  virtual void handle_finished_task(TimePoint /*now*/) {}

  /// Runs in the background, once the name's record is confirmed.
  virtual Result<> commit_tree() { return {}; }

  /// Returns whether read_tree() has been called for the current content.
  [[nodiscard]] bool has_index() const { return has_index_; }

 private:
  void open_tree(TimePoint now, std::shared_ptr<const Manifest> manifest, FetchOutputListener& listener,
                 std::function<void()> fetch_index);
  void handle_index();
  void handle_task_result(TimePoint now, const Result<>& result);

  std::optional<ReleaseKey> key_;
  DiskTasks tasks_;
  FetchOutputListener* listener_ = nullptr;
  std::optional<FrameFetcher> fetcher_;
  std::optional<RemoteTree> tree_;
  bool is_reading_ = false;
  bool has_index_ = false;
};

}  // namespace rankcast
