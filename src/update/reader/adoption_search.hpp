// Finds the earlier version of a component that another downloader has installed, and so has not recorded.
#pragma once

#include <deque>

#include "update/plan/adoption.hpp"
#include "update/reader/remote_tree.hpp"
#include "update/scan/content_reader.hpp"
#include "update/scan/local_tree.hpp"

namespace rankcast {

/// It reads the indexes of the version's predecessors, with the nearest first, until the output has the
/// hashes of one. It continues while the output has a file that each match has dropped.
class AdoptionSearch {
 public:
  using ResultHandler = std::function<void(const std::vector<AdoptedVersion>&)>;

  /// `remote` has a statement, and `local` is the scanned output.
  AdoptionSearch(RemoteTree& remote, const LocalTree& local, ResultHandler handler)
      : remote_(&remote), local_(&local), handler_(std::move(handler)) {}

  void find_version() { add_bases(remote_->get_pack()); }

 private:
  void add_bases(const Pack& version);
  void try_next_candidate();
  Result<> compare_index(const std::string& name, TreeIndex index);

  /// Returns whether the output has the file `entry` of `files`.
  Result<bool> has_file(const FileTable& files, const TreeEntry& entry);

  RemoteTree* remote_;
  const LocalTree* local_;
  ResultHandler handler_;
  std::deque<const Waypoint*> candidates_;
  std::set<ShortHash> visited_hashes_;
  std::vector<AdoptedVersion> versions_;
  bool is_complete_ = false;
  ContentCache content_cache_;
};

}  // namespace rankcast
