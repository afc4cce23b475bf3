#include "update/tree_output.hpp"

namespace rankcast {

TreeOutput::TreeOutput(Executor& executor, std::optional<ReleaseKey> key)
    : key_(key), tasks_(executor, std::bind_front(&TreeOutput::handle_task_result, this)) {}

void TreeOutput::begin_content(TimePoint now, std::shared_ptr<const Manifest> manifest,
                               FetchOutputListener& listener) {
  listener_ = &listener;
  is_reading_ = has_index_ = false;
  tasks_.cancel_tasks(now, [this, manifest = std::move(manifest)](TimePoint /*now*/) {
    is_reading_ = true;
    tree_.emplace(Pack{manifest, key_ ? key_ : manifest->get_release_key()},
                  fetcher_.emplace(tasks_, *listener_));
    tree_->fetch_index([this] { return read_installed_index(); },
                       [this](TimePoint /*now*/) {
                         has_index_ = true;
                         read_tree(*tree_, tasks_,
                                   std::bind_front(&FetchOutputListener::handle_output_verified, listener_));
                       });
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
  result ? listener_->handle_output_progress(now, 0) : listener_->handle_output_result(now, result);
}

}  // namespace rankcast
