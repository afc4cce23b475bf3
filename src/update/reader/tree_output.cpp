#include "update/reader/tree_output.hpp"

#include "update/reader/installed_version.hpp"

namespace rankcast {
namespace {

/// Keeps the paths busy during the round trips for the footer, the index and the layout. On a slow link, more
/// would delay the checks that need the index (journal/client-window.md).
constexpr uint64_t kPrefetchBytes = 4 * kGenerationBytes;

}  // namespace

TreeOutput::TreeOutput(Executor& executor, std::optional<ReleaseKey> key)
    : key_(key), tasks_(executor, std::bind_front(&TreeOutput::handle_task_result, this)) {}

void TreeOutput::open_tree(TimePoint now, std::shared_ptr<const Manifest> manifest,
                           FetchOutputListener& listener, std::function<void()> fetch_index) {
  listener_ = &listener;
  is_reading_ = has_index_ = false;
  tasks_.cancel_tasks(
      now, [this, manifest = std::move(manifest), fetch_index = std::move(fetch_index)](TimePoint /*now*/) {
        is_reading_ = true;
        tree_.emplace(Pack{manifest, key_ ? key_ : manifest->get_release_key()},
                      fetcher_.emplace(tasks_, *listener_));
        fetch_index();
      });
}

void TreeOutput::handle_index() {
  has_index_ = true;
  read_tree(*tree_, tasks_, std::bind_front(&FetchOutputListener::handle_output_verified, listener_));
}

void TreeOutput::begin_content(TimePoint now, std::shared_ptr<const Manifest> manifest,
                               FetchOutputListener& listener) {
  open_tree(now, std::move(manifest), listener, [this] {
    const DiskTasks::Completion completion = [this](TimePoint /*now*/) { handle_index(); };
    tree_->lacks_key()
        ? tree_->fetch_footer(completion)
        : tree_->fetch_index(std::bind_front(&TreeOutput::read_installed_index, this), completion);
    const Pack& pack = tree_->get_pack();
    if (needs_whole_tree() && !tree_->lacks_key())
      fetcher_->prefetch_range(pack, {0, std::min(pack.content->size_bytes, kPrefetchBytes)});
  });
}

void TreeOutput::begin_plain_file(TimePoint now, std::shared_ptr<const Manifest> manifest,
                                  FetchOutputListener& listener) {
  open_tree(now, std::move(manifest), listener, [this] { handle_index(); });
}

// It always hashes the output, because a successor under embargo has no marker. A refusal passes through a
// task, which supplies its time.
void TreeOutput::begin_plain_rollback(FileSystem& file_system, const std::filesystem::path& output_path,
                                      TimePoint now, std::shared_ptr<const Manifest> manifest,
                                      FetchOutputListener& listener,
                                      const DiskTasks::Completion& handle_refusal) {
  const auto finish_search = [this, handle_refusal](bool has_delta) {
    const auto do_nothing = [] { return Result<>(); };
    has_delta ? handle_index() : tasks_.run_task(DiskQueue::kScanAndCommit, do_nothing, handle_refusal);
  };
  const auto find_delta = [this, finish_search](const std::optional<VersionIdentity>& installed) {
    installed && installed->digest != tree_->get_pack().content->content_hash
        ? tree_->fetch_plain_index(*installed, finish_search)
        : finish_search(false);
  };
  open_tree(now, std::move(manifest), listener, [=, this, &file_system] {
    identify_installed_version(tasks_, *tree_, file_system, output_path, find_delta);
  });
}

void TreeOutput::handle_generation(TimePoint /*now*/, const GenerationKey& key,
                                   std::shared_ptr<const Generation> generation) {
  if (is_reading_) fetcher_->handle_generation(key, std::move(generation));
}

void TreeOutput::commit_content(TimePoint /*now*/) {
  tasks_.run_task(
      DiskQueue::kScanAndCommit, [this] { return commit_tree(); },
      [this](TimePoint now) { listener_->handle_output_result(now, {}); });
}

void TreeOutput::discard_content(TimePoint now) {
  is_reading_ = false;
  tasks_.cancel_tasks(now);
}

void TreeOutput::handle_task_result(TimePoint now, const Result<>& result) {
  is_reading_ = result.has_value();
  if (result && has_index_) handle_finished_task(now);
  // The copy constructor of tl::expected is noexcept, and so would abort if memory is exhausted.
  result ? listener_->handle_output_progress(now, 0)
         : listener_->handle_output_result(now, tl::unexpected(result.error()));
}

}  // namespace rankcast
