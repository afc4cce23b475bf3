// Finds and fetches the rollback delta from an installed version. See tree/rollback_delta.hpp.
#pragma once

#include "tree/rollback_delta.hpp"
#include "update/frame_fetcher.hpp"

namespace rankcast {

/// Each fetch method starts a batch of the FrameFetcher. The delta can be unpublished at any time.
class RemoteRollback {
 public:
  /// `target` is the version to which the delta leads.
  RemoteRollback(const Pack& target, FrameFetcher& fetcher) : target_(&target), fetcher_(&fetcher) {}

  /// Looks the delta up, unless an earlier call has. get_footer() then has a value if it exists.
  void fetch_footer(const VersionIdentity& installed, const DiskTasks::Completion& completion);

  /// It needs the footer. get_index() then has a value, unless the delta has become unavailable.
  void fetch_index(const TreeIndex& target_index, DiskTasks::Completion completion);

  [[nodiscard]] const Pack& get_pack() const { return pack_; }
  [[nodiscard]] const std::optional<TreeFooter>& get_footer() const { return footer_; }

  /// Its files are those of the target, and its retired files the other paths of the installed version.
  [[nodiscard]] const std::optional<TreeIndex>& get_index() const { return index_; }

 private:
  const Pack* target_;
  FrameFetcher* fetcher_;
  std::string name_;
  Pack pack_;
  Pack raw_pack_;
  std::optional<TreeFooter> footer_;
  std::optional<TreeIndex> index_;
};

}  // namespace rankcast
