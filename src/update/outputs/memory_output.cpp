#include "update/outputs/memory_output.hpp"

#include <atomic>

#include "coding/generation.hpp"
#include "update/outputs/format_dispatcher.hpp"
#include "update/reader/tree_output.hpp"

namespace rankcast {
namespace {

/// Lets `accept_content` decide whether another output gets a content, or the fetch succeeds or fails at
/// once.
class FilteringOutput final : public FetchOutput {
 public:
  using Filter = std::function<Result<bool>(const Manifest&)>;

  FilteringOutput(Filter accept_content, std::unique_ptr<FetchOutput> output)
      : accept_content_(std::move(accept_content)), output_(std::move(output)) {}

  void begin_content(TimePoint now, std::shared_ptr<const Manifest> manifest,
                     FetchOutputListener& listener) override {
    const Result<bool> is_accepted = accept_content_(*manifest);
    active_output_ = is_accepted == true ? output_.get() : &empty_output_;
    if (is_accepted) {
      active_output_->begin_content(now, std::move(manifest), listener);
    } else {
      listener.handle_output_result(now, tl::unexpected(is_accepted.error()));
    }
  }

  void handle_generation(TimePoint now, const GenerationKey& key,
                         std::shared_ptr<const Generation> generation) override {
    active_output_->handle_generation(now, key, std::move(generation));
  }
  void commit_content(TimePoint now) override { active_output_->commit_content(now); }
  void discard_content(TimePoint now) override { active_output_->discard_content(now); }
  [[nodiscard]] bool has_pending_work() const override { return active_output_->has_pending_work(); }

 private:
  Filter accept_content_;
  std::unique_ptr<FetchOutput> output_;
  EmptyOutput empty_output_;
  FetchOutput* active_output_ = &empty_output_;
};

class SummaryTreeOutput final : public TreeOutput {
 public:
  SummaryTreeOutput(Executor& executor, std::optional<TreeSummary>& summary,
                    const std::optional<ReleaseKey>& key)
      : TreeOutput(executor, key), summary_(&summary) {}

 private:
  void read_tree(RemoteTree& tree, DiskTasks& tasks, DiskTasks::Completion completion) override {
    *summary_ = summarize_tree(tree.get_index().files, tree.get_index().file_hash);
    tasks.run_task(DiskQueue::kScanAndCommit, [] { return Result<>(); }, std::move(completion));
  }

  std::optional<TreeSummary>* summary_;
};

struct MemoryBuffer {
  [[nodiscard]] Result<> allocate_bytes(uint64_t size_bytes) const {
    if (size_bytes > max_size_bytes) {
      return make_error(ErrorCode::kInvalidArgument, "the file has {} bytes, but max_memory_bytes is {}",
                        size_bytes, max_size_bytes);
    }
    data->assign(size_bytes, 0);
    return {};
  }

  void store_bytes(uint64_t offset, ByteSpan bytes) const {
    RANKCAST_ASSERT(offset + bytes.size() <= data->size());
    std::ranges::copy(bytes, data->begin() + offset);
  }

  Bytes* data = nullptr;
  uint64_t max_size_bytes = 0;
};

/// A file that was published with a base has the format of a tree.
class MemoryTreeOutput final : public TreeOutput {
 public:
  MemoryTreeOutput(Executor& executor, MemoryBuffer buffer) : TreeOutput(executor), buffer_(buffer) {}

  [[nodiscard]] std::optional<FetchProgress> get_progress() const override {
    if (!has_index() || !file_hash_) return FetchProgress();
    return FetchProgress{
        .size_bytes = buffer_.data->size(), .verified_bytes = stored_bytes_, .content_hash = *file_hash_};
  }

 private:
  void read_tree(RemoteTree& tree, DiskTasks& tasks, DiskTasks::Completion completion) override {
    file_hash_ = tree.get_index().file_hash;
    stored_bytes_ = 0;
    Result<> result =
        make_error(ErrorCode::kInvalidArgument, "{} is a directory, which cannot be fetched to memory",
                   tree.get_pack().content->name);
    if (file_hash_) result = buffer_.allocate_bytes(tree.get_index().files.get_stream_size());
    if (!result || buffer_.data->empty()) {
      tasks.run_task(DiskQueue::kScanAndCommit, [result] { return result; }, std::move(completion));
      return;
    }
    const auto store_range = [this](uint64_t offset, ByteSpan bytes) {
      buffer_.store_bytes(offset, bytes);
      stored_bytes_ += bytes.size();
      return Result<>();
    };
    tree.fetch_layout([=, this, &tree](TimePoint /*now*/) {
      tree.fetch_stream(std::array{ByteRange{0, buffer_.data->size()}}, store_range, completion);
    });
  }

  Result<> commit_tree() override {
    if (compute_sha256(*buffer_.data) == file_hash_) return {};
    return make_error(ErrorCode::kOther, "the unpacked file does not have its published SHA-256");
  }

  MemoryBuffer buffer_;
  std::optional<Digest> file_hash_;
  std::atomic<uint64_t> stored_bytes_ = 0;
};

}  // namespace

std::unique_ptr<FileOutput> make_summary_output(Executor& executor, std::optional<TreeSummary>& summary,
                                                const std::optional<ReleaseKey>& key) {
  const auto summarize_file = [&summary](const Manifest& manifest) {
    summary = {manifest.size_bytes, 1, manifest.content_hash};
    return false;
  };
  const auto accept_tree = [&summary, key](const Manifest& manifest) {
    summary.reset();
    return key || !manifest.is_embargoed();
  };
  return make_format_dispatcher(
      executor, {std::make_unique<FilteringOutput>(summarize_file, nullptr),
                 std::make_shared<FilteringOutput>(
                     accept_tree, std::make_unique<SummaryTreeOutput>(executor, summary, key))});
}

std::unique_ptr<FileOutput> make_memory_output(Executor& executor, Bytes& data, uint64_t max_size_bytes) {
  const MemoryBuffer buffer{&data, max_size_bytes};
  const auto accept_file = [buffer](const Manifest& manifest) {
    return buffer.allocate_bytes(manifest.size_bytes).map([] { return true; });
  };
  const auto store_generation = [buffer](GenerationIndex index, const Generation& generation) {
    buffer.store_bytes(uint64_t{index} * kGenerationBytes, generation.get_bytes());
  };
  return make_format_dispatcher(
      executor,
      {std::make_unique<FilteringOutput>(accept_file, std::make_unique<CallbackOutput>(store_generation)),
       std::make_shared<MemoryTreeOutput>(executor, buffer)});
}

}  // namespace rankcast
