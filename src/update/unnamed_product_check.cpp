#include "update/unnamed_product_check.hpp"

#include <algorithm>

#include "client/channel_state.hpp"
#include "update/product_records.hpp"

namespace rankcast {

void UnnamedProductCheck::check_channel(FileSystem& file_system, const std::filesystem::path& output_path,
                                        const std::string& channel_name,
                                        const std::vector<std::filesystem::path>& channel_directories) {
  const auto read_state = [=, this, &file_system] {
    for (const std::filesystem::path& directory : channel_directories) {
      if (!earlier_target_) earlier_target_ = load_first_channel_target(file_system, directory, channel_name);
    }
    if (earlier_target_) installed_index_ = read_unnamed_index(file_system, output_path);
    return Result<>();
  };
  tasks_->run_task(DiskQueue::kScanAndCommit, read_state, [this](TimePoint /*now*/) {
    if (!earlier_target_ || installed_index_.empty()) {
      handler_(false);
      return;
    }
    remote_->get_rollback().look_up_content(earlier_target_->name,
                                            std::bind_front(&UnnamedProductCheck::fetch_footer, this));
  });
}

void UnnamedProductCheck::fetch_footer(const std::shared_ptr<const Manifest>& content) {
  if (!content || get_reference(*content) != earlier_target_ || content->format != ContentFormat::kTree ||
      content->is_embargoed() || content->size_bytes == 0) {
    handler_(false);
    return;
  }
  pack_ = {.content = content, .key = content->get_release_key(), .is_optional = true};
  raw_pack_ = {.content = content, .is_raw = true, .is_optional = true};
  const auto read_footer = [this](size_t /*request_index*/, ByteSpan bytes) {
    if (const auto footer = parse_tree_footer(bytes, pack_.content->size_bytes))
      index_frame_ = footer->index_frame;
    return Result<>();
  };
  remote_->get_fetcher().fetch_frames({{&raw_pack_, get_footer_range(content->size_bytes)}}, read_footer,
                                      [this](TimePoint /*now*/) { compare_index(); });
}

void UnnamedProductCheck::compare_index() {
  if (!index_frame_) {
    handler_(false);
    return;
  }
  const auto compare = [this](size_t /*request_index*/, ByteSpan bytes) {
    is_equal_ = std::ranges::equal(bytes, installed_index_);
    return Result<>();
  };
  remote_->get_fetcher().fetch_frames({{&pack_, *index_frame_}}, compare,
                                      [this](TimePoint /*now*/) { handler_(is_equal_); });
}

}  // namespace rankcast
