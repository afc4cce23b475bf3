#include "update/unnamed_product_check.hpp"

#include <algorithm>

#include "client/channel_state.hpp"
#include "update/product_records.hpp"
#include "update/version_names.hpp"

namespace rankcast {

void UnnamedProductCheck::check_product(FileSystem& file_system, const std::filesystem::path& output_path,
                                        const std::string& channel_name,
                                        const std::vector<std::filesystem::path>& channel_directories) {
  request_ = {remote_->get_pack().content->name, channel_name};
  const auto read_state = [=, this, &file_system] {
    installed_index_ = read_unnamed_index(file_system, output_path);
    if (!channel_name.empty()) add_channel_targets(file_system, output_path, channel_directories);
    if (installed_index_.empty()) {
      candidates_.clear();
      return Result<>();
    }
    const Result<TreeIndex> index = parse_tree_index(installed_index_);
    if (index && product_key_.empty() &&
        has_common_lineage(make_product_record({}, *index), remote_->get_index())) {
      for (std::string& name : list_preceding_names(remote_->get_pack().content->name))
        candidates_.push_back({std::move(name)});
    }
    return Result<>();
  };
  tasks_->run_task(DiskQueue::kScanAndCommit, read_state,
                   [this](TimePoint /*now*/) { try_next_candidate(); });
}

void UnnamedProductCheck::add_channel_targets(FileSystem& file_system,
                                              const std::filesystem::path& output_path,
                                              const std::vector<std::filesystem::path>& channel_directories) {
  for (const std::filesystem::path& directory : channel_directories) {
    if (const auto target = load_first_channel_target(file_system, directory, request_.requested_name))
      candidates_.push_back(*target);
  }
  if (!installed_index_.empty() || candidates_.empty()) return;
  auto record = read_unconfirmed_record(file_system, output_path, request_, remote_->get_index());
  if (!record) return;
  product_key_ = request_.requested_name;
  installed_index_ = std::move(record->encoded_index);
  can_refute_channel_ = record->is_trusted;
  // With numbered versions, the names show whether the record has merged several products.
  std::erase_if(candidates_, [&](const ContentReference& target) {
    return record->is_trusted &&
           (!record->keys.contains(target.name) || are_numbered_alike(target.name, request_.version_name));
  });
}

void UnnamedProductCheck::try_next_candidate() {
  if (is_equal_ || candidates_.empty()) {
    if (is_equal_) request_.adopted_key = product_key_;
    request_.is_channel_refuted = can_refute_channel_ && has_other_index_ && !is_equal_;
    handler_(request_);
    return;
  }
  const ContentReference candidate = candidates_.front();
  candidates_.pop_front();
  index_frame_.reset();
  remote_->get_rollback().look_up_content(
      candidate.name, std::bind_front(&UnnamedProductCheck::fetch_footer, this, candidate));
}

void UnnamedProductCheck::fetch_footer(const ContentReference& candidate,
                                       const std::shared_ptr<const Manifest>& content) {
  if (!content || (candidate.content_id && content->content_id != candidate.content_id) ||
      content->format != ContentFormat::kTree || content->is_embargoed() || content->size_bytes == 0) {
    // Through a task, because a lookup must not start inside the handler of another.
    tasks_->run_task(
        DiskQueue::kScanAndCommit, [] { return Result<>(); },
        [this](TimePoint /*now*/) { try_next_candidate(); });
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
    try_next_candidate();
    return;
  }
  const auto compare = [this](size_t /*request_index*/, ByteSpan bytes) {
    is_equal_ = std::ranges::equal(bytes, installed_index_);
    has_other_index_ |= !is_equal_;
    return Result<>();
  };
  remote_->get_fetcher().fetch_frames({{&pack_, *index_frame_}}, compare,
                                      [this](TimePoint /*now*/) { try_next_candidate(); });
}

}  // namespace rankcast
