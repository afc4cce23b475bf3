// Finds the earlier version of a component that another downloader has installed, and so has not recorded.
#pragma once

#include <deque>

#include "update/reader/remote_tree.hpp"
#include "update/scan/local_tree.hpp"

namespace rankcast {

/// It reads the indexes of the version's predecessors, with the nearest first, until the output has the
/// hashes of one.
class AdoptionSearch {
 public:
  /// It receives the name and the index of that predecessor. The index is null if there is none.
  using ResultHandler = std::function<void(const std::string& name, const TreeIndex* index)>;

  /// `remote` has a statement, and `local` is the scanned output.
  AdoptionSearch(RemoteTree& remote, const LocalTree& local, ResultHandler handler)
      : remote_(&remote), local_(&local), handler_(std::move(handler)) {}

  void find_version() { add_bases(remote_->get_pack()); }

 private:
  void add_bases(const Pack& version);
  void try_next_candidate();
  [[nodiscard]] bool is_installed(const FileTable& files) const;

  RemoteTree* remote_;
  const LocalTree* local_;
  ResultHandler handler_;
  std::deque<const Waypoint*> candidates_;
  std::set<ShortHash> visited_hashes_;
  std::optional<TreeIndex> installed_index_;
};

}  // namespace rankcast
