#include "update/local_tree.hpp"

namespace rankcast {
namespace {

/// Ignores the inode number, which FAT and FUSE can reassign while a file is closed, and the change time of a
/// directory, which an unlisted file also updates.
bool is_entry_unchanged(const LocalEntry& local, const FileStatus& status) {
  if (get_entry_type(status) != local.type) return false;
  if (status.is_regular_file && status.size_bytes != local.size_bytes) return false;
  return status.is_directory || status.change_time_ns == local.change_time_ns;
}

}  // namespace

Result<std::optional<FileStatus>> PathInspector::get_status(std::string_view path) {
  if (const std::string_view parent = get_parent_path(path);
      !parent.empty() && parent != checked_directory_) {
    const auto status = get_status(parent);
    RANKCAST_RETURN_IF_ERROR(status);
    if (!*status || !(*status)->is_directory) return std::nullopt;
    checked_directory_ = parent;
  }
  return file_system_->get_link_status(root_ / path);
}

void LocalTree::scan_entries(DiskTasks& tasks, MatchHandler handle_match, DiskTasks::Completion completion) {
  std::vector<LocalRange> paths(entries_.size());
  for (size_t path_index = 0; path_index < paths.size(); ++path_index) paths[path_index] = {path_index};
  const auto hash_files = [this, &tasks, handle_match = std::move(handle_match),
                           completion = std::move(completion)](TimePoint /*now*/) {
    for (LocalEntry& entry : entries_) {
      entry.first_piece_index = piece_hashes_.size();
      piece_hashes_.resize(piece_hashes_.size() + count_pieces(entry.size_bytes));
    }
    process_ranges(tasks, list_pieces(), std::bind_front(&LocalTree::hash_pieces, this, handle_match),
                   [this, completion](TimePoint now) {
                     compare_files();
                     completion(now);
                   });
  };
  process_ranges(tasks, std::move(paths), std::bind_front(&LocalTree::inspect_entries, this), hash_files);
}

Result<> LocalTree::inspect_entries(std::span<const LocalRange> paths) {
  PathInspector inspector(*file_system_, root_);
  for (const LocalRange& path : paths) {
    const TreeEntry& entry = index_->get_path_entry(path.path_index);
    const auto status =
        index_->file_hash ? file_system_->get_status(root_) : inspector.get_status(entry.get_path());
    RANKCAST_RETURN_IF_ERROR(status);
    if (!*status) continue;
    LocalEntry& local = entries_[path.path_index];
    local.type = get_entry_type(**status);
    local.change_time_ns = (*status)->change_time_ns;
    local.inode_number = (*status)->file_id.second;
    if (is_file_type(local.type)) {
      local.size_bytes = (*status)->size_bytes;
      local.has_other_links = (*status)->link_count > 1;
    } else if (local.type == entry.type) {
      local.has_same_content = entry.type == EntryType::kDirectory ||
                               file_system_->read_link(root_ / entry.get_path()) == entry.link_target;
    }
  }
  return {};
}

std::vector<LocalRange> LocalTree::list_pieces() const {
  std::vector<LocalRange> pieces;
  pieces.reserve(piece_hashes_.size());
  for (size_t path_index = 0; path_index < entries_.size(); ++path_index) {
    for (const ByteRange& range : split_range({0, entries_[path_index].size_bytes}, kPieceBytes)) {
      pieces.push_back({path_index, range});
    }
  }
  return pieces;
}

Result<> LocalTree::hash_pieces(const MatchHandler& handle_match, std::span<const LocalRange> pieces) {
  EntryReader reader = make_reader();
  for (const LocalRange& piece : pieces) {
    const TreeEntry& entry = index_->get_path_entry(piece.path_index);
    const ShortHash hash =
        reader.read_range(entry, piece.range).map(compute_short_hash).value_or(ShortHash());
    piece_hashes_[get_piece_index(piece)] = hash;
    if (piece.path_index >= index_->files.get_entries().size() ||
        piece.range.offset >= entry.range.size_bytes) {
      continue;
    }
    const PieceIndex piece_index = entry.first_piece_index + (piece.range.offset / kPieceBytes);
    if (hash == index_->files.get_piece_hashes()[piece_index]) handle_match(piece_index);
  }
  return {};
}

void LocalTree::compare_files() {
  size_t path_index = 0;
  for (const FileTable* table : {&index_->files, &index_->retired_files}) {
    for (const TreeEntry& entry : table->get_entries()) {
      LocalEntry& local = entries_[path_index++];
      if (is_file_type(entry.type) && is_file_type(local.type) &&
          local.size_bytes == entry.range.size_bytes) {
        const auto hashes = table->get_piece_hashes(entry);
        local.has_same_content = std::ranges::equal(
            hashes, std::span(piece_hashes_).subspan(local.first_piece_index, hashes.size()));
      }
    }
  }
}

void LocalTree::invalidate_hard_linked_files() {
  if (index_->file_hash) return;  // A single file keeps its mode.
  for (const TreeEntry& entry : index_->files.get_entries()) {
    LocalEntry& local = entries_[index_->files.get_entry_index(entry)];
    if (local.has_other_links && local.type != entry.type) local.has_same_content = false;
  }
}

Result<> LocalTree::check_kept_entries() const {
  PathInspector inspector(*file_system_, root_);
  for (const TreeEntry& entry : index_->files.get_entries()) {
    const LocalEntry& local = entries_[index_->files.get_entry_index(entry)];
    if (!local.has_same_content) continue;
    const auto status = inspector.get_status(entry.get_path());
    RANKCAST_RETURN_IF_ERROR(status);
    if (!*status || !is_entry_unchanged(local, **status)) {
      return make_error(ErrorCode::kIo, "{} has changed during the fetch",
                        (root_ / entry.get_path()).string());
    }
  }
  return {};
}

EntryReader LocalTree::make_reader() const {
  return EntryReader([this](const TreeEntry& entry) {
    return file_system_->open_file(index_->file_hash ? root_ : root_ / entry.get_path(), OpenMode::kRead);
  });
}

}  // namespace rankcast
