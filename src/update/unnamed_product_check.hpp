// Finds out whether a version replaces the product that state format 1 has recorded without a name, or one
// whose channel is unconfirmed. That holds if the installed index is that of an earlier target of the channel
// or, without a name, of a base with a preceding name or a successor with a succeeding one. A saved channel
// record alone proves nothing, because all outputs of a directory share it. An earlier target with another
// index can refute the channel.
#pragma once

#include <deque>

#include "update/product_identity.hpp"
#include "update/version_reader.hpp"

namespace rankcast {

class UnnamedProductCheck {
 public:
  /// It receives the request with its `adopted_key` and `is_channel_refuted`.
  using ResultHandler = std::function<void(const ProductRequest&)>;

  /// `remote` is the version that the fetch installs.
  UnnamedProductCheck(DiskTasks& tasks, RemoteTree& remote, ResultHandler handler)
      : tasks_(&tasks), remote_(&remote), reader_(tasks, remote), handler_(std::move(handler)) {}

  void check_product(FileSystem& file_system, const std::filesystem::path& output_path,
                     const std::string& channel_name,
                     const std::vector<std::filesystem::path>& channel_directories);

 private:
  void add_channel_targets(FileSystem& file_system, const std::filesystem::path& output_path,
                           const std::vector<std::filesystem::path>& channel_directories);
  void try_next_candidate();
  void try_next_successor();

  DiskTasks* tasks_;
  RemoteTree* remote_;
  VersionReader reader_;
  ResultHandler handler_;
  ProductRequest request_;
  std::string product_key_;  ///< kUnknownProductKey, or the channel.
  Bytes installed_index_;
  std::deque<ContentReference> candidates_;
  std::deque<std::string> successor_names_;
  std::set<ShortHash> successor_hashes_;  ///< Of the requested version and the successors that were found.
  bool is_equal_ = false;
  bool has_other_index_ = false;
  bool can_refute_channel_ = false;
};

}  // namespace rankcast
