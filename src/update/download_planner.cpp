#include "update/download_planner.hpp"

#include <utility>

#include "update/chunk_reuse.hpp"
#include "update/download_costs.hpp"
#include "update/installed_version.hpp"
#include "update/product_records.hpp"

namespace rankcast {

void DownloadPlanner::plan_from_index(RangeHandler handler) {
  handler_ = std::move(handler);
  const auto open_output = [this] {
    local_.emplace(*file_system_, read_local_root(*file_system_, output_path_, remote_->get_index()),
                   remote_->get_index());
    return Result<>();
  };
  tasks_->run_task(DiskQueue::kScanAndCommit, open_output, [this](TimePoint /*now*/) {
    const auto ignore_match = [](PieceIndex /*index*/) {};
    local_->scan_entries(*tasks_, ignore_match, [this](TimePoint /*now*/) { plan_deltas(); });
  });
}

void DownloadPlanner::plan_deltas() {
  const FileTable& files = remote_->get_index().files;
  pieces_.emplace(files, nullptr);
  for (const TreeEntry& entry : files.get_entries()) {
    if (!local_->get_entry(files.get_entry_index(entry)).has_same_content) pieces_->add_file(entry);
  }
  delta_planner_.emplace(*tasks_, *remote_, *local_, *pieces_).plan_deltas([this] {
    const DeltaSchedule& schedule = delta_planner_->get_schedule();
    for (const std::vector<ScheduledSegment>& round : schedule.rounds)
      std::ranges::transform(round, std::back_inserter(requests_), &ScheduledSegment::frame);
    if (schedule.open_ranges.empty()) {
      handler_(std::exchange(requests_, {}));
    } else {
      remote_->fetch_layout([this](TimePoint /*now*/) { plan_frames(); });
    }
  });
}

void DownloadPlanner::plan_frames() {
  const ChunkQuery query{&*local_, &*pieces_, delta_planner_->get_schedule().open_ranges};
  reuse_chunks(*tasks_, *remote_, query, [this](std::span<const ByteRange> remainder) {
    std::ranges::copy(remote_->list_stream_frames(remainder), std::back_inserter(requests_));
    handler_(std::exchange(requests_, {}));
  });
}

void DownloadPlanner::plan_from_footer(RangeHandler handler) {
  handler_ = std::move(handler);
  const auto select_in_background = [this](const std::optional<VersionIdentity>& installed) {
    tasks_->run_task(
        DiskQueue::kScanAndCommit, [=, this] { return Result<>().map([&] { select_ranges(installed); }); },
        [this](TimePoint /*now*/) { handler_(std::exchange(requests_, {})); });
  };
  remote_->fetch_plan([=, this](TimePoint /*now*/) {
    remote_->get_plan().deltas.empty()
        ? select_in_background(std::nullopt)
        : identify_installed_version(*tasks_, *file_system_, output_path_, select_in_background);
  });
}

void DownloadPlanner::select_ranges(const std::optional<VersionIdentity>& installed) {
  const Pack& pack = remote_->get_pack();
  const TreeFooter& footer = remote_->get_footer();
  const std::vector<ChainStep> chain =
      installed ? find_cheapest_chain(*remote_, *installed) : std::vector<ChainStep>();
  for (const auto& [ancestor, range] : chain) {
    requests_.push_back({ancestor != nullptr ? &ancestor->pack : &pack, range});
    if (ancestor != nullptr) requests_.push_back({&ancestor->pack, ancestor->index_frame});
  }
  uint64_t chain_bytes = 0;
  for (const FrameRequest& request : requests_) chain_bytes += count_download_bytes(*remote_, request);
  if (chain.empty() || (chain.size() > 1 && chain_bytes > estimate_installation_bytes(*remote_)))
    requests_ = remote_->list_installation_ranges();
  const std::optional<ByteRange> patch = installed ? footer.find_index_patch(installed->hash) : std::nullopt;
  requests_.push_back({&pack, patch.value_or(footer.index_frame)});
  const uint64_t plan_offset = footer.preload_frame.value_or(footer.index_frame).offset;
  requests_.push_back(
      {&pack, {plan_offset, pack.content->size_bytes - std::min(plan_offset, pack.content->size_bytes)}});
}

}  // namespace rankcast
