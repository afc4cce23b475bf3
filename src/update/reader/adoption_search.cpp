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
  remote_->get_rollback().fetch_waypoints(locate_bases_record(version), add_candidates,
                                          LookupKind::kRequired);
}

void AdoptionSearch::try_next_candidate() {
  if (candidates_.empty()) {
    handler_(versions_);
    return;
  }
  const Waypoint& candidate = *candidates_.front();
  candidates_.pop_front();
  const auto parse_index = [this, &candidate](size_t /*request_index*/, ByteSpan bytes) {
    auto index = parse_tree_index(bytes);
    return index ? compare_index(candidate.pack.content->name, std::move(*index)) : Result<>();
  };
  remote_->get_fetcher().fetch_frames({{&candidate.pack, candidate.index_frame}}, parse_index,
                                      [this, &candidate](TimePoint /*now*/) {
                                        is_complete_ ? handler_(versions_) : add_bases(candidate.pack);
                                      });
}

Result<> AdoptionSearch::compare_index(const std::string& name, TreeIndex index) {
  for (const TreeEntry& entry : index.files.get_entries()) {
    const Result<bool> is_present = is_file_type(entry.type) ? has_file(index.files, entry) : true;
    RANKCAST_RETURN_IF_ERROR(is_present);
    if (!*is_present) return {};
  }
  const FileTable& retired_files =
      versions_.emplace_back(AdoptedVersion{name, std::move(index)}).index.retired_files;
  for (const TreeEntry& entry : retired_files.get_entries()) {
    const Result<bool> is_present = is_file_type(entry.type) ? has_file(retired_files, entry) : false;
    RANKCAST_RETURN_IF_ERROR(is_present);
    if (*is_present) return {};
  }
  is_complete_ = true;
  return {};
}

Result<bool> AdoptionSearch::has_file(const FileTable& files, const TreeEntry& entry) {
  const std::string path = entry.get_path();
  if (const std::optional<size_t> path_index = local_->get_index().find_path(path)) {
    return is_file_type(local_->get_entry(*path_index).type) &&
           std::ranges::equal(local_->get_piece_hashes(*path_index), files.get_piece_hashes(entry));
  }
  // The scan omits the paths that were dropped long ago.
  FileSystem& file_system = local_->get_file_system();
  return PathInspector(file_system, local_->get_root())
      .is_directory(entry.directory)
      .and_then([&](bool has_parent) {
        return has_parent ? has_local_content(file_system, local_->get_root_path() / path,
                                              get_listed_content(files, entry), content_cache_)
                          : false;
      });
}

}  // namespace rankcast
