#include "update/preload_reader.hpp"

#include <deque>

#include "base/task_scope.hpp"
#include "client/disk_tasks.hpp"

namespace rankcast {
namespace {

constexpr size_t kMaxPreloadReadCount = 16;

class PreloadReader final : public FileOutput, private FetchOutputListener {
 public:
  PreloadReader(std::unique_ptr<FileOutput> output, PreloadStore store, Executor& executor)
      : output_(std::move(output)),
        store_(std::make_shared<PreloadStore>(std::move(store))),
        tasks_(executor) {}

  void begin_content(TimePoint now, std::shared_ptr<const Manifest> manifest,
                     FetchOutputListener& listener) override {
    cancel_reads();
    listener_ = &listener;
    manifest_ = std::move(manifest);
    output_->begin_content(now, manifest_, *this);
  }

  void handle_generation(TimePoint now, const GenerationKey& key,
                         std::shared_ptr<const Generation> generation) override {
    output_->handle_generation(now, key, std::move(generation));
  }

  void commit_content(TimePoint now) override { output_->commit_content(now); }

  void discard_content(TimePoint now) override {
    cancel_reads();
    is_store_obsolete_ = store_->is_preload_of(manifest_->content_id);
    output_->discard_content(now);
  }

  [[nodiscard]] bool is_backlogged() const override { return output_->is_backlogged(); }
  [[nodiscard]] bool has_pending_work() const override {
    return read_count_ > 0 || output_->has_pending_work();
  }
  [[nodiscard]] std::optional<FetchProgress> get_progress() const override { return output_->get_progress(); }

  void remove_unused_staging() override {
    if (is_store_obsolete_) store_->remove_files();
    output_->remove_unused_staging();
  }

 private:
  struct PendingRange {
    std::shared_ptr<const Manifest> content;
    GenerationIndex begin = 0;
    GenerationIndex end = 0;
  };

  void request_range(GenerationIndex begin, GenerationIndex end) override {
    request_content_range(manifest_, begin, end);
  }
  void request_hash_page(GenerationIndex index) override { listener_->request_hash_page(index); }

  void request_content_range(const std::shared_ptr<const Manifest>& content, GenerationIndex begin,
                             GenerationIndex end) override {
    if (begin < end && store_->has_content(content->content_id)) {
      pending_ranges_.push_back({content, begin, end});
      start_reads();
    } else {
      listener_->request_content_range(content, begin, end);
    }
  }

  void request_read_position(const GenerationKey& start,
                             const std::function<void(GenerationIndex)>& handler) override {
    if (!store_->has_content(start.content_id)) listener_->request_read_position(start, handler);
  }

  [[nodiscard]] size_t get_window_size() const override { return listener_->get_window_size(); }

  void handle_output_progress(TimePoint now, uint64_t resumed_bytes) override {
    listener_->handle_output_progress(now, resumed_bytes);
  }
  void handle_output_verified(TimePoint now) override { listener_->handle_output_verified(now); }

  void handle_output_result(TimePoint now, Result<> result) override {
    cancel_reads();
    is_store_obsolete_ = result && store_->is_preload_of(manifest_->content_id);
    listener_->handle_output_result(now, std::move(result));
  }

  /// The reads share a queue with the writes of the output, so they cannot run ahead of those.
  void start_reads() {
    for (; read_count_ < kMaxPreloadReadCount && !pending_ranges_.empty(); ++read_count_) {
      const std::shared_ptr<const Manifest> content = pending_ranges_.front().content;
      const GenerationIndex index = pending_ranges_.front().begin++;
      if (index + 1 == pending_ranges_.front().end) pending_ranges_.pop_front();
      tasks_.submit_task(
          static_cast<size_t>(DiskQueue::kWrite),
          [store = store_, content, index] { return store->read_generation(*content, index); },
          std::bind_front(&PreloadReader::finish_read, this, content, index));
    }
  }

  void finish_read(const std::shared_ptr<const Manifest>& content, GenerationIndex index, TimePoint now,
                   const std::shared_ptr<const Generation>& generation) {
    --read_count_;
    if (generation) {
      listener_->handle_output_progress(now, generation->get_size());
      output_->handle_generation(now, {content->content_id, index}, generation);
    } else {
      listener_->request_content_range(content, index, index + 1);
    }
    start_reads();
  }

  void cancel_reads() {
    tasks_.discard_completions();
    pending_ranges_.clear();
    read_count_ = 0;
  }

  std::unique_ptr<FileOutput> output_;
  std::shared_ptr<PreloadStore> store_;
  TaskScope tasks_;
  FetchOutputListener* listener_ = nullptr;
  std::shared_ptr<const Manifest> manifest_;
  std::deque<PendingRange> pending_ranges_;
  size_t read_count_ = 0;
  bool is_store_obsolete_ = false;
};

}  // namespace

std::unique_ptr<FileOutput> add_preload_reader(std::unique_ptr<FileOutput> output, PreloadStore store,
                                               Executor& executor) {
  if (!store.open_existing_contents()) return output;
  return std::make_unique<PreloadReader>(std::move(output), std::move(store), executor);
}

}  // namespace rankcast
