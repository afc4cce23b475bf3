#include "update/download/download_planner.hpp"

#include <utility>

#include "base/log.hpp"
#include "update/download/chunk_reuse.hpp"
#include "update/download/download_costs.hpp"
#include "update/plan/change_planner.hpp"
#include "update/reader/installed_version.hpp"

namespace rankcast {

void DownloadPlanner::plan_from_index(RangeHandler handler) {
  handler_ = std::move(handler);
  const auto open_output = [this] {
    provenance_ = remote_->make_provenance(requested_name_);
    local_.emplace(*file_system_,
                   read_local_root(*file_system_, output_path_, provenance_, remote_->get_index()),
                   remote_->get_index());
    return Result<>();
  };
  const auto scan_output = [this](TimePoint /*now*/) {
    const auto ignore_match = [](PieceIndex /*index*/) {};
    local_->scan_entries(*tasks_, ignore_match, [this](TimePoint /*now*/) {
      tasks_->run_task(
          DiskQueue::kScanAndCommit, [this] { return Result<>().map([this] { compute_changed_space(); }); },
          [this](TimePoint /*now*/) { plan_deltas(); });
    });
  };
  // The installation can read the plan, so a preload must have it.
  remote_->fetch_plan([=, this](TimePoint /*now*/) {
    tasks_->run_task(DiskQueue::kScanAndCommit, open_output, scan_output);
  });
}

// An update also copies some files that have the right bytes. A refusal is no error here, because the player
// can remove its cause before the installation.
void DownloadPlanner::compute_changed_space() {
  const TreeIndex& index = remote_->get_index();
  if (!index.file_hash) {
    const auto needs_mode_probe = [&](const TreeEntry& entry) {
      const LocalEntry& local = local_->get_entry(index.files.get_entry_index(entry));
      return local.has_same_content && local.type != entry.type && !local.can_change_mode;
    };
    if (std::ranges::any_of(index.files.get_entries(), needs_mode_probe)) local_->detect_fixed_modes();
    CommitPlan plan{.root = local_->get_root()};
    const Result<> result = read_installed_versions(*file_system_, output_path_, provenance_, index)
                                .and_then([&](const InstalledVersions& installed) {
                                  return plan_changes(*file_system_, *local_, installed, plan);
                                });
    if (!result)
      log_message(LogLevel::kWarning, "the installation would fail now: {}", result.error().message);
  }
  changed_space_ = local_->compute_changed_space();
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
  const auto handle_identity = [this](const std::optional<VersionIdentity>& installed) {
    installed_ = installed;
    installed_ ? find_chain() : select_ranges({}, {});
  };
  remote_->fetch_plan([=, this](TimePoint /*now*/) {
    identify_installed_version(*tasks_, *remote_, *file_system_, output_path_, handle_identity);
  });
}

void DownloadPlanner::find_chain() {
  const auto chain = std::make_shared<std::vector<ChainStep>>();
  const auto search = [=, this] {
    *chain = find_cheapest_chain(*remote_, *installed_);
    return Result<>();
  };
  tasks_->run_task(DiskQueue::kScanAndCommit, search, [=, this](TimePoint /*now*/) {
    chain->empty() ? find_route() : select_ranges({}, *chain);
  });
}

// The installation tries the same two in this order: a delta that a later command has added, and a route to a
// base.
void DownloadPlanner::find_route() {
  const auto handle_route = [this](const std::optional<RollbackRoute>& route) {
    const std::vector<BaseDelta>& deltas = remote_->get_plan().deltas;
    const auto delta =
        route ? std::ranges::find(deltas, route->base->hash, &BaseDelta::base_hash) : deltas.end();
    delta == deltas.end() ? select_ranges({}, {}) : select_ranges(route->deltas, {{nullptr, *delta}});
  };
  remote_->get_rollback().find_delta(*installed_, [=, this](const RollbackDelta* delta) {
    delta != nullptr ? select_ranges({delta}, {})
                     : remote_->get_rollback().find_route_to_base(*installed_, handle_route);
  });
}

void DownloadPlanner::select_ranges(const std::vector<const RollbackDelta*>& deltas,
                                    const std::vector<ChainStep>& chain) {
  const auto add_ranges = [=, this] {
    add_update_ranges(deltas, chain);
    add_table_ranges();
    return Result<>();
  };
  tasks_->run_task(DiskQueue::kScanAndCommit, add_ranges,
                   [this](TimePoint /*now*/) { handler_(std::exchange(requests_, {})); });
}

void DownloadPlanner::add_update_ranges(std::span<const RollbackDelta* const> deltas,
                                        std::span<const ChainStep> chain) {
  const PreloadPlan& plan = remote_->get_plan();
  // An added delta changes about the same files as the delta from the first base does.
  uint64_t changed_bytes = chain.empty() && !plan.deltas.empty() ? plan.deltas.front().changed_bytes : 0;
  for (const RollbackDelta* delta : deltas)
    requests_.push_back({&delta->pack, {0, delta->pack.content->size_bytes}});
  for (const auto& [ancestor, delta] : chain) {
    requests_.push_back({ancestor != nullptr ? &ancestor->pack : &remote_->get_pack(), delta.range});
    if (ancestor != nullptr) requests_.push_back({&ancestor->pack, ancestor->index_frame});
    changed_bytes += delta.changed_bytes;
  }
  uint64_t download_bytes = 0;
  bool is_available = !requests_.empty();
  for (const FrameRequest& request : requests_) {
    download_bytes += count_download_bytes(*remote_, request);
    is_available &= !remote_->get_fetcher().is_unavailable(*request.pack);
  }
  if (!is_available || (requests_.size() > 1 && download_bytes > estimate_installation_bytes(*remote_))) {
    requests_ = remote_->list_installation_ranges();
    changed_bytes = plan.total_bytes;
  }
  // A content without the sizes of its files needs at least about the space of their compressed data.
  uint64_t compressed_bytes = 0;
  for (const FrameRequest& request : requests_) compressed_bytes += request.range.size_bytes;
  changed_space_ = {
      {.required_bytes = plan.total_bytes == 0
                             ? compressed_bytes
                             : std::min(std::max(changed_bytes, compressed_bytes), plan.total_bytes)}};
}

void DownloadPlanner::add_table_ranges() {
  const Pack& pack = remote_->get_pack();
  const TreeFooter& footer = remote_->get_footer();
  const Bytes cached_index = read_cached_index(*file_system_, output_path_,
                                               std::bind_front(&RemoteTree::rate_installed_index, remote_));
  const std::optional<ByteRange> patch =
      footer.find_index_patch(identify_directory_version(cached_index).hash);
  requests_.push_back({&pack, patch.value_or(footer.index_frame)});
  const uint64_t plan_offset = footer.preload_frame.value_or(footer.index_frame).offset;
  requests_.push_back(
      {&pack, {plan_offset, pack.content->size_bytes - std::min(plan_offset, pack.content->size_bytes)}});
}

}  // namespace rankcast
