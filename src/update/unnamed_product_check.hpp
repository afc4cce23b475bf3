// Finds out whether a channel has installed the product that state format 1 has recorded without a name. All
// outputs of a directory share the saved channel records, so one counts only if its target has the installed
// index.
#pragma once

#include "update/remote_tree.hpp"

namespace rankcast {

class UnnamedProductCheck {
 public:
  using ResultHandler = std::function<void(bool is_installed_by_channel)>;

  /// `remote` is the version that the fetch installs.
  UnnamedProductCheck(DiskTasks& tasks, RemoteTree& remote, ResultHandler handler)
      : tasks_(&tasks), remote_(&remote), handler_(std::move(handler)) {}

  void check_channel(FileSystem& file_system, const std::filesystem::path& output_path,
                     const std::string& channel_name,
                     const std::vector<std::filesystem::path>& channel_directories);

 private:
  void fetch_footer(const std::shared_ptr<const Manifest>& content);
  void compare_index();

  DiskTasks* tasks_;
  RemoteTree* remote_;
  ResultHandler handler_;
  Bytes installed_index_;
  std::optional<ContentReference> earlier_target_;
  Pack pack_;
  Pack raw_pack_;
  std::optional<ByteRange> index_frame_;
  bool is_equal_ = false;
};

}  // namespace rankcast
