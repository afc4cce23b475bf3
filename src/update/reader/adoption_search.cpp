#include "update/reader/adoption_search.hpp"

namespace rankcast {

void AdoptionSearch::add_bases(const Pack& version) {
  const auto add_candidates = [this](const std::vector<Waypoint>& bases) {
    for (const Waypoint& base : bases) {
      // No chain of deltas leads from a more distant version.
      if (visited_hashes_.size() <= kMaxAncestorCount &&
          std::ranges::count(remote_->get_footer().statement->predecessors, base.identity.hash) > 0 &&
          visited_hashes_.insert(base.identity.hash).second)
        candidates_.push_back(&base);
    }
    try_next_candidate();
  };
  remote_->get_rollback().fetch_waypoints(locate_bases_record(version), add_candidates);
}

void AdoptionSearch::try_next_candidate() {
  if (candidates_.empty()) {
    handler_({}, nullptr);
    return;
  }
  const Waypoint& candidate = *candidates_.front();
  candidates_.pop_front();
  const auto compare_index = [this](size_t /*request_index*/, ByteSpan bytes) {
    if (auto index = parse_tree_index(bytes); index && is_installed(index->files))
      installed_index_ = std::move(*index);
    return Result<>();
  };
  remote_->get_fetcher().fetch_frames(
      {{&candidate.pack, candidate.index_frame}}, compare_index, [this, &candidate](TimePoint /*now*/) {
        installed_index_ ? handler_(candidate.pack.content->name, &*installed_index_)
                         : add_bases(candidate.pack);
      });
}

// The scan omits the paths that were dropped long ago. Their bytes are still checked before a deletion.
bool AdoptionSearch::is_installed(const FileTable& files) const {
  return std::ranges::all_of(files.get_entries(), [&](const TreeEntry& entry) {
    const std::optional<size_t> path_index = local_->get_index().find_path(entry.get_path());
    return !is_file_type(entry.type) || !path_index ||
           (is_file_type(local_->get_entry(*path_index).type) &&
            std::ranges::equal(local_->get_piece_hashes(*path_index), files.get_piece_hashes(entry)));
  });
}

}  // namespace rankcast
