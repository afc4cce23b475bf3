#include "update/unnamed_product_check.hpp"

#include <algorithm>

#include "client/channel_state.hpp"
#include "update/product_records.hpp"
#include "update/version_names.hpp"

namespace rankcast {
namespace {

bool has_dropped_path(const TreeIndex& index, const FileTable& files) {
  return std::ranges::any_of(files.get_entries(), [&](const TreeEntry& entry) {
    return index.retired_files.find_entry(entry.get_path()).has_value();
  });
}

}  // namespace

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
      if (has_dropped_path(*index, remote_->get_index().files)) {
        std::ranges::move(list_succeeding_names(request_.version_name), std::back_inserter(successor_names_));
        successor_hashes_ = {identify_version(remote_->get_index()).hash};
      }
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

// Unlike the dropped paths, a chain of bases from the requested version cannot come from another product.
void UnnamedProductCheck::try_next_successor() {
  const ContentReference successor{std::move(successor_names_.front())};
  successor_names_.pop_front();
  reader_.fetch_index(successor, [this](const Pack& pack, const Bytes& encoded_index) {
    if (encoded_index.empty()) {
      try_next_candidate();
      return;
    }
    const ShortHash hash = identify_directory_version(encoded_index).hash;
    const bool is_installed = encoded_index == installed_index_;
    reader_.fetch_base_hashes(pack, [=, this](const std::set<ShortHash>& base_hashes) {
      if (std::ranges::any_of(base_hashes,
                              [this](const ShortHash& base) { return successor_hashes_.contains(base); })) {
        successor_hashes_.insert(hash);
        is_equal_ = is_installed;
      }
      try_next_candidate();
    });
  });
}

void UnnamedProductCheck::try_next_candidate() {
  if (!is_equal_ && candidates_.empty() && !successor_names_.empty()) {
    try_next_successor();
    return;
  }
  if (is_equal_ || candidates_.empty()) {
    if (is_equal_) request_.adopted_key = product_key_;
    request_.is_channel_refuted = can_refute_channel_ && has_other_index_ && !is_equal_;
    handler_(request_);
    return;
  }
  const ContentReference candidate = candidates_.front();
  candidates_.pop_front();
  reader_.fetch_index(candidate, [this](const Pack& /*pack*/, const Bytes& encoded_index) {
    is_equal_ = encoded_index == installed_index_;
    has_other_index_ |= !is_equal_ && !encoded_index.empty();
    try_next_candidate();
  });
}

}  // namespace rankcast
