#include "update/tree_verifier.hpp"

namespace rankcast {

void TreeVerifier::read_tree(RemoteTree& tree, DiskTasks& tasks, DiskTasks::Completion completion) {
  size_bytes_ = tree.get_index().files.get_stream_size();
  intact_bytes_ = 0;
  local_.emplace(*file_system_, root_, tree.get_index());
  local_->scan_entries(
      tasks,
      [this](PieceIndex index) { intact_bytes_ += get_index().files.get_piece_range(index).size_bytes; },
      std::move(completion));
}

std::vector<DamagedEntry> TreeVerifier::list_damaged_entries() const {
  std::vector<DamagedEntry> damaged_entries;
  const std::vector<TreeEntry>& entries = get_index().files.get_entries();
  const bool is_single_file = get_index().file_hash.has_value();
  for (size_t index = 0; index < entries.size(); ++index) {
    const TreeEntry& entry = entries[index];
    const LocalEntry& local = local_->get_entry(index);
    if (local.has_same_content && (local.type == entry.type || is_single_file)) continue;
    std::string_view reason = local.type ? "wrong type" : "missing";
    if (local.type == entry.type || (is_file_type(local.type) && is_file_type(entry.type))) {
      reason = local.has_same_content ? "wrong mode" : "wrong content";
    }
    damaged_entries.push_back({is_single_file ? root_.filename().string() : entry.path, reason});
  }
  return damaged_entries;
}

bool TreeVerifier::is_update_in_progress() const {
  return file_system_->get_link_status(root_ / kUpdateMarkerName).value_or(std::nullopt).has_value();
}

}  // namespace rankcast
