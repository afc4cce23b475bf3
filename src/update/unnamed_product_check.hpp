// Finds out whether a version replaces the product that state format 1 has recorded without a name, or one
// whose channel is unconfirmed. That holds if the installed index is that of an earlier target of the channel
// or, without a name, of a base with a preceding name. A saved channel record alone proves nothing, because
// all outputs of a directory share it.
#pragma once

#include <deque>

#include "update/remote_tree.hpp"

namespace rankcast {

class UnnamedProductCheck {
 public:
  /// It receives a key of the replaced product.
  using ResultHandler = std::function<void(const std::optional<std::string>& product_key)>;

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
  std::string product_key_;  ///< kUnknownProductKey, or the channel.
  Bytes installed_index_;
  std::deque<ContentReference> candidates_;
  Pack pack_;
  Pack raw_pack_;
  std::optional<ByteRange> index_frame_;
  bool is_equal_ = false;
};

}  // namespace rankcast
