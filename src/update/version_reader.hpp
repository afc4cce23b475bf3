// Reads the index or the plan of a published version other than the one to install.
#pragma once

#include "update/remote_tree.hpp"

namespace rankcast {

/// Each method starts batches of the FrameFetcher. A handler never runs inside the handler of a lookup.
class VersionReader {
 public:
  using IndexHandler = std::function<void(const Pack& pack, const Bytes& encoded_index)>;
  using HashesHandler = std::function<void(const std::set<ShortHash>& base_hashes)>;

  /// `remote` is the version that the fetch installs.
  VersionReader(DiskTasks& tasks, RemoteTree& remote) : tasks_(&tasks), remote_(&remote) {}

  /// `handler` receives no bytes unless `version` is a readable tree.
  void fetch_index(const ContentReference& version, const IndexHandler& handler);

  /// `handler` receives the hashes of the direct bases of the tree `pack`, or none if it is unavailable.
  void fetch_base_hashes(const Pack& pack, const HashesHandler& handler);

 private:
  void fetch_footer(const Pack& pack, const DiskTasks::Completion& completion);

  DiskTasks* tasks_;
  RemoteTree* remote_;
  Pack pack_;
  Pack raw_pack_;
  std::optional<TreeFooter> footer_;
  Bytes encoded_index_;
  std::set<ShortHash> base_hashes_;
};

}  // namespace rankcast
