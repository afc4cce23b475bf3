// Finds out whether a version replaces the product that state format 1 has recorded without a name. That
// holds if the installed index is that of an earlier target of the channel, or of a base with a preceding
// name. A saved channel record alone proves nothing, because all outputs of a directory share it.
#pragma once

#include <deque>

#include "update/remote_tree.hpp"

namespace rankcast {

class UnnamedProductCheck {
 public:
  using ResultHandler = std::function<void(bool is_replaced)>;

  /// `remote` is the version that the fetch installs.
  UnnamedProductCheck(DiskTasks& tasks, RemoteTree& remote, ResultHandler handler)
      : tasks_(&tasks), remote_(&remote), handler_(std::move(handler)) {}

  void check_product(FileSystem& file_system, const std::filesystem::path& output_path,
                     const std::string& channel_name,
                     const std::vector<std::filesystem::path>& channel_directories);

 private:
  void try_next_candidate();
  void fetch_footer(const ContentReference& candidate, const std::shared_ptr<const Manifest>& content);
  void compare_index();

  DiskTasks* tasks_;
  RemoteTree* remote_;
  ResultHandler handler_;
  Bytes installed_index_;
  std::deque<ContentReference> candidates_;
  Pack pack_;
  Pack raw_pack_;
  std::optional<ByteRange> index_frame_;
  bool is_equal_ = false;
};

}  // namespace rankcast
