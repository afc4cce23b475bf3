#include "update/outputs/estimating_output.hpp"

#include "content/layout.hpp"
#include "update/download/download_planner.hpp"
#include "update/outputs/format_dispatcher.hpp"
#include "update/outputs/plain_file_estimator.hpp"
#include "update/preload/preload_reader.hpp"
#include "update/reader/tree_output.hpp"
#include "update/state/state_directory.hpp"

namespace rankcast {
namespace {

class TreeEstimator final : public TreeOutput {
 public:
  TreeEstimator(FileSystem& file_system, Executor& executor, std::filesystem::path output_path,
                std::string requested_name, std::shared_ptr<PreloadSet> preloads)
      : TreeOutput(executor),
        file_system_(&file_system),
        output_path_(std::move(output_path)),
        requested_name_(std::move(requested_name)),
        preloads_(std::move(preloads)) {}

  [[nodiscard]] std::optional<FetchProgress> get_progress() const override { return progress_; }

 private:
  Bytes read_installed_index(const IndexRating& rate_index) override {
    return read_cached_index(*file_system_, output_path_, rate_index);
  }

  void read_tree(RemoteTree& tree, DiskTasks& tasks, DiskTasks::Completion completion) override {
    progress_ = {.size_bytes = tree.get_index().files.get_stream_size(),
                 .content_hash = tree.get_version_hash(),
                 .phase = OutputPhase::kScanning};
    // The fetch repeats the downloads of the planner, such as the indexes of skipped versions.
    planner_reads_.clear();
    tree.get_fetcher().set_request_observer(
        [this](const FrameRequest& request) { planner_reads_.emplace_back(*request.pack, request.range); });
    planner_.emplace(tasks, tree, *file_system_, output_path_, requested_name_);
    const auto handle_requests = [=, this, &tree, &tasks](std::vector<FrameRequest> requests) {
      if (!tree.is_plain_file())
        requests.push_back({&tree.get_pack(), get_footer_range(tree.get_pack().content->size_bytes)});
      if (!tree.lacks_key()) requests.push_back(tree.get_index_request());
      for (const auto& [pack, range] : planner_reads_) {
        if (!tree.get_fetcher().is_unavailable(pack)) requests.push_back({&pack, range});
      }
      const auto count_bytes = [this, requests = std::move(requests)] { return count_generations(requests); };
      tasks.run_task(DiskQueue::kScanAndCommit, count_bytes, [=, this, &tree](TimePoint now) {
        progress_.download_bytes = download_bytes_;
        // Under embargo, this is what a preload checks.
        progress_.disk_bytes =
            sum_required_bytes(planner_->get_changed_space()) + (tree.lacks_key() ? download_bytes_ : 0);
        if (tree.lacks_key()) progress_.size_bytes = total_bytes_;
        completion(now);
      });
    };
    tree.lacks_key() ? planner_->plan_from_footer(handle_requests)
                     : planner_->plan_from_index(handle_requests);
  }

  Result<> count_generations(std::span<const FrameRequest> requests) {
    std::set<GenerationKey> keys;
    download_bytes_ = total_bytes_ = 0;
    for (const auto& [pack, range] : requests) {
      const Manifest& content = *pack->content;
      const ByteRange content_range = intersect_ranges(range, {0, content.size_bytes});
      const auto [begin, end] = get_generation_range(content_range);
      for (GenerationIndex index = begin; index < end && content_range.size_bytes > 0; ++index) {
        const GenerationKey key{content.content_id, index};
        if (!keys.insert(key).second) continue;
        const size_t size_bytes = ContentLayout(content.size_bytes).get_generation_size(index);
        total_bytes_ += size_bytes;
        if (!preloads_->has_generation(key)) download_bytes_ += size_bytes;
      }
    }
    return {};
  }

  FileSystem* file_system_;
  std::filesystem::path output_path_;
  std::string requested_name_;
  std::shared_ptr<PreloadSet> preloads_;
  std::optional<DownloadPlanner> planner_;
  std::vector<std::pair<Pack, ByteRange>> planner_reads_;
  uint64_t download_bytes_ = 0;
  uint64_t total_bytes_ = 0;  ///< With the preloaded generations.
  FetchProgress progress_;
};

}  // namespace

std::unique_ptr<FileOutput> make_estimating_output(FileSystem& file_system, Executor& executor,
                                                   const std::filesystem::path& output_path,
                                                   std::string requested_name) {
  const std::filesystem::path path = remove_trailing_separator(output_path);
  const auto preloads = std::make_shared<PreloadSet>(file_system, path);

  FormatOutputs outputs{make_plain_file_estimator(file_system, executor, path, preloads)};
  outputs.set_updating_tree(
      std::make_shared<TreeEstimator>(file_system, executor, path, std::move(requested_name), preloads),
      file_system, path);
  return add_preload_reader(make_format_dispatcher(executor, std::move(outputs)), preloads,
                            PreloadRole::kEstimate, executor, file_system, path);
}

}  // namespace rankcast
