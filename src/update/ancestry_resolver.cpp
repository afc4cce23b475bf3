#include "update/ancestry_resolver.hpp"

#include "coding/generation.hpp"
#include "update/product_records.hpp"
#include "update/version_names.hpp"

namespace rankcast {
namespace {

/// Each record costs a lookup and a request.
constexpr size_t kMaxBasesRecordCount = 2 * kMaxAncestorCount;

/// Each name costs a lookup and, if it is published, its index.
constexpr size_t kMaxCandidateNameCount = 24;

/// Earlier releases have preloaded the plan only if they needed it, and an installation must not download it.
bool is_plan_missing_from_preload(const RemoteTree& remote) {
  const TreeFooter& footer = remote.get_footer();
  const Manifest& content = *remote.get_pack().content;
  const auto is_local = [&](GenerationIndex index) {
    return remote.get_fetcher().get_listener().is_generation_local({content.content_id, index});
  };
  const GenerationIndex footer_index = get_generation_range(get_footer_range(content.size_bytes)).begin;
  if (!footer.preload_frame || !is_local(footer_index)) return false;
  for (GenerationIndex index = get_generation_range(*footer.preload_frame).begin; index < footer_index;
       ++index) {
    if (!is_local(index)) return true;
  }
  return false;
}

std::set<ShortHash> list_base_hashes(std::span<const BaseDelta> deltas) {
  std::set<ShortHash> hashes;
  for (const BaseDelta& delta : deltas) hashes.insert(delta.base_hash);
  return hashes;
}

Ancestry make_ancestry(const RemoteTree& remote, bool has_plan) {
  const std::vector<BaseDelta>& deltas = remote.get_plan().deltas;
  Ancestry ancestry{.version_hash = identify_version(remote.get_index()).hash,
                    .base_hashes = list_base_hashes(deltas),
                    .has_indirect_bases = has_plan && (deltas.empty() || remote.get_footer().ancestor_frames),
                    .has_dropped_program = has_retired_program(remote.get_index())};
  for (const Ancestor& ancestor : remote.get_ancestors()) {
    const bool is_secondary = ancestor.deltas.size() > 1;
    (is_secondary ? ancestry.secondary_hashes : ancestry.base_hashes)
        .merge(list_base_hashes(ancestor.deltas));
  }
  std::erase_if(ancestry.secondary_hashes,
                [&](const ShortHash& hash) { return ancestry.base_hashes.contains(hash); });
  ancestry.base_hashes.insert(ancestry.secondary_hashes.begin(), ancestry.secondary_hashes.end());
  return ancestry;
}

}  // namespace

void AncestryResolver::resolve_ancestry(FileSystem& file_system, const std::filesystem::path& output_path) {
  has_plan_ = !is_plan_missing_from_preload(*remote_);
  compute_search_depth_ = [=, this, &file_system] {
    request_.ancestry = ancestry_;
    return compute_base_search_depth(file_system, output_path, request_, remote_->get_index());
  };
  const auto read_hashes = [=, this, &file_system] {
    request_.ancestry = ancestry_ = make_ancestry(*remote_, has_plan_);
    // A repeated publish can add a base, which only the record then has.
    if (needs_base_names(file_system, output_path, request_, remote_->get_index()))
      pending_versions_.push_back({remote_->get_pack()});
    return Result<>();
  };
  const auto start_task = [this, read_hashes](TimePoint /*now*/) {
    tasks_->run_task(DiskQueue::kScanAndCommit, read_hashes,
                     [this](TimePoint /*now*/) { continue_resolution(); });
  };
  has_plan_ ? remote_->fetch_plan(start_task) : start_task({});
}

void AncestryResolver::continue_resolution() {
  if (!pending_versions_.empty() && fetched_count_ < kMaxBasesRecordCount) {
    ++fetched_count_;
    const ChainVersion version = pending_versions_.front();
    pending_versions_.pop_front();
    fetch_bases_record(version);
    return;
  }
  if (!unrecorded_versions_.empty() && !search_depth_) {
    const auto set_depth = [this] {
      search_depth_ = compute_search_depth_();
      return Result<>();
    };
    tasks_->run_task(DiskQueue::kScanAndCommit, set_depth,
                     [this](TimePoint /*now*/) { continue_resolution(); });
    return;
  }
  std::erase_if(unrecorded_versions_,
                [this](const ChainVersion& version) { return version.base_distance > search_depth_; });
  if (unrecorded_versions_.empty()) {
    request_.ancestry = ancestry_;
    handler_(request_);
    return;
  }
  const ChainVersion version = unrecorded_versions_.front();
  unrecorded_versions_.pop_front();
  if (version.base_distance > 1) {
    reader_.fetch_base_hashes(version.pack,
                              std::bind_front(&AncestryResolver::start_name_search, this, version));
    return;
  }
  if (!has_plan_) ancestry_.unnamed_base_distance = 1;
  start_name_search(version, list_base_hashes(remote_->get_plan().deltas));
}

void AncestryResolver::fetch_bases_record(const ChainVersion& version) {
  remote_->get_rollback().fetch_waypoints(locate_bases_record(version.pack),
                                          [this, version](const std::vector<Waypoint>& bases) {
                                            for (const Waypoint& base : bases)
                                              add_base(base.pack, base.identity.hash, version.base_distance);
                                            if (bases.empty()) unrecorded_versions_.push_back(version);
                                            // Through a task, because a lookup must not start inside the
                                            // handler of another.
                                            tasks_->run_task(
                                                DiskQueue::kScanAndCommit, [] { return Result<>(); },
                                                [this](TimePoint /*now*/) { continue_resolution(); });
                                          });
}

void AncestryResolver::add_base(const Pack& pack, const ShortHash& hash, size_t distance) {
  if (ancestry_.find_named_base(hash) != nullptr) return;
  const std::string& name = pack.content->name;
  ancestry_.base_hashes.insert(hash);
  ancestry_.secondary_hashes.erase(hash);
  std::vector<NamedBase>& bases = ancestry_.named_bases;
  bases.insert(std::ranges::upper_bound(bases, distance, {}, &NamedBase::distance), {name, hash, distance});
  if (are_numbered_alike(request_.version_name, name)) pending_versions_.push_back({pack, distance + 1});
}

void AncestryResolver::start_name_search(const ChainVersion& version,
                                         const std::set<ShortHash>& base_hashes) {
  ancestry_.base_hashes.insert(base_hashes.begin(), base_hashes.end());
  unnamed_hashes_ = base_hashes;
  std::erase_if(unnamed_hashes_,
                [this](const ShortHash& hash) { return ancestry_.find_named_base(hash) != nullptr; });
  const std::vector<std::string> names = list_likely_base_names(version.pack.content->name);
  candidate_names_.assign(names.begin(), names.end());
  try_next_name(version.base_distance);
}

void AncestryResolver::try_next_name(size_t distance) {
  if (unnamed_hashes_.empty() || candidate_names_.empty() || candidate_count_ == kMaxCandidateNameCount) {
    if (!unnamed_hashes_.empty())
      ancestry_.unnamed_base_distance =
          std::min(distance, ancestry_.unnamed_base_distance.value_or(distance));
    continue_resolution();
    return;
  }
  ++candidate_count_;
  const ContentReference candidate{std::move(candidate_names_.front())};
  candidate_names_.pop_front();
  reader_.fetch_index(candidate, [this, distance](const Pack& pack, const Bytes& encoded_index) {
    const ShortHash hash = identify_directory_version(encoded_index).hash;
    if (!encoded_index.empty() && unnamed_hashes_.erase(hash) > 0) add_base(pack, hash, distance);
    try_next_name(distance);
  });
}

}  // namespace rankcast
