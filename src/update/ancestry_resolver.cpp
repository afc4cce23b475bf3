#include "update/ancestry_resolver.hpp"

#include "coding/generation.hpp"
#include "update/product_records.hpp"
#include "update/version_names.hpp"

namespace rankcast {
namespace {

/// Each record costs a lookup and a request.
constexpr size_t kMaxBasesRecordCount = 2 * kMaxAncestorCount;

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

Ancestry make_ancestry(const RemoteTree& remote, bool has_plan) {
  const std::vector<BaseDelta>& deltas = remote.get_plan().deltas;
  Ancestry ancestry{
      .version_hash = identify_version(remote.get_index()).hash,
      .has_indirect_bases = has_plan && (deltas.empty() || remote.get_footer().ancestor_frames)};
  for (const BaseDelta& delta : deltas) ancestry.base_hashes.insert(delta.base_hash);
  for (const Ancestor& ancestor : remote.get_ancestors()) {
    for (const BaseDelta& delta : ancestor.deltas) ancestry.base_hashes.insert(delta.base_hash);
  }
  return ancestry;
}

}  // namespace

void AncestryResolver::resolve_ancestry(FileSystem& file_system, const std::filesystem::path& output_path) {
  const bool has_plan = !is_plan_missing_from_preload(*remote_);
  const auto read_hashes = [=, this, &file_system] {
    request_.ancestry = ancestry_ = make_ancestry(*remote_, has_plan);
    // A repeated publish can add a base, which only the record then has.
    if (needs_base_names(file_system, output_path, request_, remote_->get_index()))
      records_.emplace_back(locate_bases_record(remote_->get_pack()), 1);
    return Result<>();
  };
  const auto start_task = [this, read_hashes](TimePoint /*now*/) {
    tasks_->run_task(DiskQueue::kScanAndCommit, read_hashes,
                     [this](TimePoint /*now*/) { fetch_next_record(); });
  };
  has_plan ? remote_->fetch_plan(start_task) : start_task({});
}

void AncestryResolver::fetch_next_record() {
  if (fetched_count_ == std::min(records_.size(), kMaxBasesRecordCount)) {
    request_.ancestry = ancestry_;
    handler_(request_);
    return;
  }
  const auto [location, distance] = records_[fetched_count_++];
  remote_->get_rollback().fetch_waypoints(location,
                                          std::bind_front(&AncestryResolver::add_bases, this, distance));
}

void AncestryResolver::add_bases(size_t distance, const std::vector<Waypoint>& bases) {
  for (const Waypoint& base : bases) {
    if (ancestry_.find_named_base(base.identity.hash) != nullptr) continue;
    const std::string& name = base.pack.content->name;
    ancestry_.base_hashes.insert(base.identity.hash);
    ancestry_.named_bases.push_back({name, base.identity.hash, distance});
    if (are_numbered_alike(request_.version_name, name))
      records_.emplace_back(locate_bases_record(base.pack), distance + 1);
  }
  // Through a task, because a lookup must not start inside the handler of another.
  tasks_->run_task(
      DiskQueue::kScanAndCommit, [] { return Result<>(); },
      [this](TimePoint /*now*/) { fetch_next_record(); });
}

}  // namespace rankcast
