#include "update/download/delta_planner.hpp"

#include "update/download/chunk_reuse.hpp"
#include "update/download/download_costs.hpp"
#include "update/reader/installed_version.hpp"

namespace rankcast {
namespace {

/// The search for an unknown version may spend this fraction of the remaining download on indexes.
constexpr double kMaxSearchFraction = 0.125;

/// A partly local chain shows that the preload has chosen it.
bool has_preloaded_ancestor(const RemoteTree& remote) {
  return std::ranges::any_of(remote.get_ancestors(), [&](const Ancestor& ancestor) {
    return count_download_bytes(remote, {&ancestor.pack, ancestor.index_frame}) == 0;
  });
}

/// Returns the paths of `index` that `scanned_index` lacks. The result has no sizes and no hashes.
FileTable list_other_paths(const TreeIndex& index, const TreeIndex& scanned_index) {
  std::set<std::string> paths;
  for (size_t path_index = 0; path_index < index.get_path_count(); ++path_index) {
    std::string path = index.get_path_entry(path_index).get_path();
    if (!scanned_index.find_path(path)) paths.insert(std::move(path));
  }
  FileTable files;
  for (const std::string& path : paths) files.add_entry({path});
  return files;
}

}  // namespace

void DeltaPlanner::run_in_background(const Step& work, const Step& next_step) {
  tasks_->run_task(
      DiskQueue::kScanAndCommit, [work] { return Result<>().map(work); },
      [next_step](TimePoint /*now*/) { next_step(); });
}

void DeltaPlanner::plan_deltas(std::function<void()> completion) {
  completion_ = std::move(completion);
  const auto list_local_pieces = [this] {
    local_pieces_.add_tree(*local_);
    schedule_ = schedule_deltas(inventory_, {}, {});
  };
  run_in_background(list_local_pieces, [this] {
    if (schedule_.open_ranges.empty()) {
      completion_();
    } else {
      remote_->fetch_plan([this](TimePoint /*now*/) { try_own_deltas(); });
    }
  });
}

// Identifying a single file reads all of it, so that happens only if the version's own deltas do not suffice.
void DeltaPlanner::try_own_deltas() {
  const auto needs_identity = std::make_shared<bool>();
  const auto evaluate = [=, this] {
    installation_bytes_ = estimate_installation_bytes(*remote_);
    evaluate_inputs({});
    // A segment without sources applies to any file, and can precede the smaller one of the installed base.
    if (const auto& deltas = remote_->get_plan().deltas;
        remote_->get_index().file_hash && deltas.size() > 1 && !local_pieces_.is_empty()) {
      for (const BaseDelta& delta : deltas)
        evaluate_inputs({{&remote_->get_pack(), &remote_->get_index(), delta.range}});
    }
    *needs_identity =
        !remote_->get_index().file_hash || !schedule_.open_ranges.empty() || has_preloaded_ancestor(*remote_);
  };
  run_in_background(evaluate, [=, this] {
    if (!*needs_identity || schedule_bytes_ == 0) {
      completion_();
      return;
    }
    const auto handle_identity = [this](const std::optional<VersionIdentity>& identity) {
      installed_ = identity;
      installed_ ? try_cheapest_chain() : try_fingerprint();
    };
    remote_->is_plain_file() ? handle_identity(remote_->get_installed_file())
                             : identify_installed_version(*tasks_, *remote_, local_->get_file_system(),
                                                          local_->get_root_path(), handle_identity);
  });
}

void DeltaPlanner::try_cheapest_chain() {
  const auto chain = std::make_shared<std::vector<ChainStep>>();
  const auto is_repair = std::make_shared<bool>();
  const auto index_bytes = std::make_shared<uint64_t>();
  const auto find_chain = [=, this] {
    *chain = find_cheapest_chain(*remote_, *installed_);
    for (const auto& [ancestor, delta] : *chain) {
      if (ancestor != nullptr && !ancestor_indexes_[ancestor])
        *index_bytes += count_download_bytes(*remote_, {&ancestor->pack, ancestor->index_frame});
    }
    *is_repair = chain->empty() && identify_version(remote_->get_index()) == installed_;
  };
  run_in_background(find_chain, [=, this] {
    if (chain->empty()) {
      *is_repair ? completion_() : try_rollback();
    } else if (static_cast<double>(*index_bytes) > schedule_bytes_) {
      completion_();  // Its indexes alone cost more than the best schedule so far.
    } else {
      try_chain(*chain, [this](bool is_available) { is_available ? completion_() : try_cheapest_chain(); });
    }
  });
}

void DeltaPlanner::try_fingerprint() {
  const FileTable& files = remote_->get_index().files;
  if (local_pieces_.is_empty() || schedule_.open_ranges.empty()) {
    completion_();
    return;
  }
  const VersionIdentity fingerprint = compute_fingerprint(
      files, [&](const TreeEntry& entry) { return local_->get_piece_hashes(files.get_entry_index(entry)); });
  const auto handle_successors = [this](const std::vector<Waypoint>& successors) {
    if (!successors.empty()) installed_ = successors.front().identity;
    installed_ ? try_rollback() : try_longer_chain({});
  };
  remote_->get_rollback().fetch_waypoints(locate_fingerprint_record(remote_->get_pack(), fingerprint),
                                          handle_successors);
}

void DeltaPlanner::try_rollback() {
  const TreeIndex* index = remote_->is_plain_file() ? nullptr : &remote_->get_index();
  remote_->get_rollback().find_route(*installed_, index, [this](const std::optional<RollbackRoute>& route) {
    route ? try_route(*route) : try_sibling_route();
  });
}

void DeltaPlanner::try_sibling_route() {
  if (remote_->get_plan().deltas.empty()) {
    completion_();
    return;
  }
  remote_->get_rollback().find_route_to_base(*installed_, [this](const std::optional<RollbackRoute>& route) {
    // Two builds of one release share most chunks, while both of their deltas can be large.
    route ? search_chunks([this, route] { try_route(*route); }) : try_longer_chain({});
  });
}

void DeltaPlanner::search_chunks(const Step& next_step) {
  const auto evaluate = [this] {
    schedule_ = schedule_deltas(inventory_, {}, {});
    schedule_bytes_ = estimate_pack_bytes(schedule_.open_ranges);
    evaluate_inputs({});
  };
  const auto keep_remainder = [=, this](std::span<const ByteRange> remainder) {
    absent_chunk_ranges_.emplace(remainder.begin(), remainder.end());
    run_in_background(evaluate, next_step);
  };
  remote_->fetch_layout([=, this](TimePoint /*now*/) {
    reuse_chunks(*tasks_, *remote_, {local_, inventory_.staged, inventory_.staged->list_missing_ranges()},
                 keep_remainder);
  });
}

void DeltaPlanner::try_route(const RollbackRoute& route) {
  std::vector<DeltaInput> inputs;
  inputs.reserve(route.deltas.size() + 1);
  for (const RollbackDelta* delta : route.deltas) {
    inputs.push_back({.pack = &delta->pack,
                      .index = &*delta->index,
                      .base_files = inputs.empty() ? nullptr : &inputs.back().index->files,
                      .is_intermediate = route.base || delta != route.deltas.back()});
  }
  const FileTable* base_files = &inputs.back().index->files;
  for (const BaseDelta& delta : remote_->get_plan().deltas) {
    if (route.base && route.base->hash == delta.base_hash)
      inputs.push_back({&remote_->get_pack(), &remote_->get_index(), delta.range, base_files});
  }
  added_paths_ = {.retired_files = list_other_paths(*inputs.front().index, remote_->get_index())};
  const auto evaluate = [this, inputs] {
    local_pieces_.add_tree(*added_files_);
    evaluate_inputs(inputs);
  };
  added_files_.emplace(local_->get_file_system(), local_->get_root(), added_paths_)
      .scan_entries(*tasks_, {}, [=, this](TimePoint /*now*/) { run_in_background(evaluate, completion_); });
}

void DeltaPlanner::try_longer_chain(std::vector<ChainStep> chain) {
  const auto get_first_delta = [this](const Ancestor* ancestor) {
    const std::vector<BaseDelta>& deltas =
        ancestor != nullptr ? ancestor->deltas : remote_->get_plan().deltas;
    return deltas.empty() ? BaseDelta() : deltas.front();
  };
  if (chain.empty()) chain.push_back({nullptr, get_first_delta(nullptr)});
  const std::vector<Ancestor>& ancestors = remote_->get_ancestors();
  const auto base = std::ranges::find(ancestors, get_first_delta(chain.front().ancestor).base_hash,
                                      &Ancestor::version_hash);
  if (base == ancestors.end() || chain.size() > ancestors.size() || local_pieces_.is_empty() ||
      schedule_.open_ranges.empty() ||
      static_cast<double>(chain.size() * (base->index_frame.size_bytes + kGenerationBytes)) >
          kMaxSearchFraction * schedule_bytes_) {
    completion_();
    return;
  }
  chain.insert(chain.begin(), {&*base, get_first_delta(&*base)});
  try_chain(chain,
            [this, chain](bool is_available) { is_available ? try_longer_chain(chain) : completion_(); });
}

void DeltaPlanner::try_chain(const std::vector<ChainStep>& chain,
                             const std::function<void(bool)>& next_step) {
  std::vector<FrameRequest> requests;
  std::vector<std::optional<TreeIndex>*> indexes;
  for (const auto& [ancestor, delta] : chain) {
    if (ancestor == nullptr || ancestor_indexes_[ancestor]) continue;
    requests.push_back({&ancestor->pack, ancestor->index_frame});
    indexes.push_back(&ancestor_indexes_[ancestor]);
  }
  const auto parse_index = [indexes](size_t request_index, ByteSpan bytes) {
    return parse_tree_index(bytes).map([&](TreeIndex index) { *indexes[request_index] = std::move(index); });
  };
  const auto evaluate = [this, chain] {
    std::vector<DeltaInput> inputs;
    inputs.reserve(chain.size());
    for (const auto& [ancestor, delta] : chain) {
      inputs.push_back(
          {.pack = ancestor != nullptr ? &ancestor->pack : &remote_->get_pack(),
           .index = ancestor != nullptr ? &*ancestor_indexes_.at(ancestor) : &remote_->get_index(),
           .range = delta.range,
           .base_files = inputs.empty() ? nullptr : &inputs.back().index->files,
           .is_intermediate = ancestor != nullptr});
    }
    evaluate_inputs(std::move(inputs));
  };
  remote_->get_fetcher().fetch_frames(std::move(requests), parse_index, [=, this](TimePoint /*now*/) {
    if (std::ranges::all_of(indexes, &std::optional<TreeIndex>::has_value)) {
      run_in_background(evaluate, [next_step] { next_step(true); });
    } else {
      next_step(false);
    }
  });
}

void DeltaPlanner::evaluate_inputs(std::vector<DeltaInput> inputs) {
  // All fresh installs read the same frames of the packs, although some segments need no source.
  if (!local_pieces_.is_empty()) inputs.push_back({&remote_->get_pack(), &remote_->get_index()});
  DeltaSchedule schedule = schedule_deltas(inventory_, inputs, [this](const FrameRequest& frame) {
    if (remote_->get_fetcher().is_unavailable(*frame.pack)) return false;
    return installation_bytes_ > 0 || count_download_bytes(*remote_, frame) == 0;
  });
  const double size_bytes = estimate_pack_bytes(schedule.open_ranges) + count_segment_bytes(schedule);
  if (size_bytes > schedule_bytes_) return;
  schedule_bytes_ = size_bytes;
  schedule_ = std::move(schedule);
}

double DeltaPlanner::count_segment_bytes(const DeltaSchedule& schedule) const {
  uint64_t size_bytes = 0;
  for (const std::vector<ScheduledSegment>& round : schedule.rounds) {
    for (const ScheduledSegment& segment : round) size_bytes += count_download_bytes(*remote_, segment.frame);
  }
  return static_cast<double>(size_bytes);
}

double DeltaPlanner::estimate_pack_bytes(std::span<const ByteRange> ranges) const {
  if (absent_chunk_ranges_) {
    std::vector<ByteRange> absent_ranges;
    for (const ByteRange& range : ranges) {
      for (const ByteRange& overlap : find_overlaps(*absent_chunk_ranges_, range))
        absent_ranges.push_back(intersect_ranges(range, overlap));
    }
    uint64_t size_bytes = 0;
    for (const FrameRequest& frame : remote_->list_stream_frames(absent_ranges))
      size_bytes += count_download_bytes(*remote_, frame);
    return static_cast<double>(size_bytes);
  }
  // Each range also costs the rest of the frames at its ends.
  const auto decoded_bytes = static_cast<double>(sum_range_sizes(ranges) + (ranges.size() * kPackFrameBytes));
  return static_cast<double>(installation_bytes_) *
         std::min(1.0, decoded_bytes / static_cast<double>(inventory_.files->get_stream_size()));
}

}  // namespace rankcast
