#include "update/scan/local_tree.hpp"

#include "base/sha256_batch.hpp"
#include "update/scan/file_system_probes.hpp"

namespace rankcast {
namespace {

/// Two pieces hash in about the time of one.
constexpr size_t kHashBatchBytes = 2 * kPieceBytes;

std::optional<uint64_t> get_device(FileSystem& file_system, const std::filesystem::path& path) {
  const std::optional<FileStatus> status = file_system.get_status(path).value_or(std::nullopt);
  return status ? std::optional(status->file_id.first) : std::nullopt;
}

/// Probes outside the output if it can. Returns nullopt if no directory of the volume is writable.
std::optional<bool> probe_volume_modes(FileSystem& file_system, const std::filesystem::path& root,
                                       const std::filesystem::path& directory) {
  for (const auto& candidate : {StateDirectory::find_path(file_system, root), root, directory}) {
    if (get_device(file_system, candidate) != get_device(file_system, directory)) continue;
    if (const Result<bool> has_modes = probe_file_modes(file_system, get_output_location(candidate)))
      return *has_modes;
  }
  return std::nullopt;
}

}  // namespace

std::vector<LocalRange> LocalTree::list_paths() const {
  std::vector<LocalRange> paths(entries_.size());
  for (size_t path_index = 0; path_index < paths.size(); ++path_index) paths[path_index] = {path_index};
  return paths;
}

void LocalTree::allocate_piece_hashes() {
  for (LocalEntry& entry : entries_) {
    entry.first_piece_index = piece_hashes_.size();
    piece_hashes_.resize(piece_hashes_.size() + count_pieces(entry.size_bytes));
  }
}

Result<> LocalTree::scan_entries(const HashFinder& find_hashes) {
  RANKCAST_RETURN_IF_ERROR(inspect_entries(list_paths()));
  allocate_piece_hashes();
  for (size_t path_index = 0; path_index < entries_.size(); ++path_index) {
    LocalEntry& local = entries_[path_index];
    const auto hashes = find_hashes(root_.get_local_path(index_->get_path_entry(path_index)), local.times);
    if (hashes.size() != count_pieces(local.size_bytes)) continue;
    std::ranges::copy(hashes, std::span(piece_hashes_).subspan(local.first_piece_index).begin());
    local.read_time = ReadTime::kNever;
  }
  const auto record_hash = std::bind_front(&LocalTree::record_piece_hash, this, [](PieceIndex /*index*/) {});
  return hash_pieces(record_hash, list_pieces(ReadTime::kScan)).map([this] { compare_files(); });
}

void LocalTree::scan_entries(DiskTasks& tasks, MatchHandler handle_match, DiskTasks::Completion completion) {
  const auto hash_files = [this, &tasks, handle_match = std::move(handle_match),
                           completion = std::move(completion)](TimePoint /*now*/) {
    allocate_piece_hashes();
    assume_stamped_files(handle_match);
    read_pieces(tasks, ReadTime::kScan, std::bind_front(&LocalTree::record_piece_hash, this, handle_match),
                [this, completion](TimePoint now) {
                  compare_files();
                  completion(now);
                });
  };
  process_ranges(tasks, list_paths(), std::bind_front(&LocalTree::inspect_entries, this), hash_files);
}

void LocalTree::assume_stamped_files(const MatchHandler& handle_match) {
  stamps_ = {};
  const FileTable& files = index_->files;
  const auto is_unknown = [&](const TreeEntry& entry) {
    return entry.range.size_bytes > 0 && entries_[files.get_entry_index(entry)].read_time == ReadTime::kScan;
  };
  // Without a download, nothing would overlap the verification.
  const bool is_current = std::ranges::none_of(files.get_entries(), is_unknown);
  for (const TreeEntry& entry : files.get_entries()) {
    LocalEntry& local = entries_[files.get_entry_index(entry)];
    if (is_current && local.read_time == ReadTime::kDownload) local.read_time = ReadTime::kScan;
    if (local.read_time == ReadTime::kScan) continue;
    const std::span<const ShortHash> hashes = files.get_piece_hashes(entry);
    std::ranges::copy(hashes, std::span(piece_hashes_).subspan(local.first_piece_index).begin());
    for (size_t index = 0; local.read_time == ReadTime::kNever && index < hashes.size(); ++index)
      handle_match(entry.first_piece_index + index);
  }
}

void LocalTree::verify_assumed_files(DiskTasks& tasks, MatchHandler handle_match,
                                     DiskTasks::Completion completion) {
  const auto check_hash = [this, handle_match = std::move(handle_match)](const LocalRange& piece,
                                                                         const ShortHash& hash) {
    if (hash == get_piece_hash(piece)) {
      handle_match(index_->get_path_entry(piece.path_index).first_piece_index +
                   (piece.range.offset / kPieceBytes));
    } else {
      has_wrong_assumption_ = true;
    }
  };
  read_pieces(tasks, ReadTime::kDownload, check_hash, std::move(completion));
}

void LocalTree::read_pieces(DiskTasks& tasks, ReadTime read_time, HashHandler handle_hash,
                            DiskTasks::Completion completion) {
  read_ranges(tasks, list_pieces(read_time), std::bind_front(&LocalTree::open_file, this),
              std::bind_front(&LocalTree::hash_pieces, this, std::move(handle_hash)), std::move(completion),
              read_time == ReadTime::kDownload ? ReadPriority::kIdle : ReadPriority::kNormal);
}

ReadTime LocalTree::select_read_time(size_t path_index) const {
  const FileTable& files = index_->files;
  if (path_index >= files.get_entries().size()) return ReadTime::kScan;
  const TreeEntry& entry = files.get_entries()[path_index];
  const LocalEntry& local = entries_[path_index];
  if (!is_file_type(entry.type) || local.size_bytes != entry.range.size_bytes) return ReadTime::kScan;
  if (stamp_use_ == StampUse::kTrust && !stamps_.recent.empty()) {
    return std::ranges::binary_search(stamps_.recent, compute_recent_stamp(files, entry, local.times))
               ? ReadTime::kNever
               : ReadTime::kScan;
  }
  if (stamp_use_ == StampUse::kNone ||
      !std::ranges::binary_search(stamps_.installed,
                                  compute_file_stamp(files, entry, local.times.modification_time_ns)))
    return ReadTime::kScan;
  return stamp_use_ == StampUse::kTrust ? ReadTime::kNever : ReadTime::kDownload;
}

Result<> LocalTree::inspect_entries(std::span<const LocalRange> paths) {
  PathInspector inspector(*file_system_, root_);
  for (const LocalRange& path : paths) {
    const TreeEntry& entry = index_->get_path_entry(path.path_index);
    const auto status = index_->file_hash ? file_system_->get_status(root_.path)
                                          : inspector.get_status(root_.get_local_path(entry));
    RANKCAST_RETURN_IF_ERROR(status);
    if (!*status) continue;
    LocalEntry& local = entries_[path.path_index];
    local.type = get_entry_type(**status);
    local.times = get_file_times(**status);
    local.has_stable_times =
        !is_file_type(local.type) || get_stable_times(*file_system_, **status, TimeComparison::kBothTimes);
    if (is_file_type(local.type)) {
      local.size_bytes = (*status)->size_bytes;
      local.can_change_mode = (*status)->is_owned && (*status)->link_count <= 1;
      local.read_time = select_read_time(path.path_index);
    } else if (local.type == entry.type) {
      local.has_same_content = entry.type == EntryType::kDirectory ||
                               file_system_->read_link(root_.path / entry.get_path()) == entry.link_target;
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

std::vector<LocalRange> LocalTree::list_pieces(ReadTime read_time) const {
  std::vector<LocalRange> pieces = list_pieces();
  std::erase_if(pieces,
                [&](const LocalRange& piece) { return entries_[piece.path_index].read_time != read_time; });
  return pieces;
}

Result<> LocalTree::hash_pieces(const HashHandler& handle_hash, std::span<const LocalRange> pieces) const {
  EntryReader reader = make_reader();
  const auto buffer = std::make_unique_for_overwrite<uint8_t[]>(kHashBatchBytes);
  while (!pieces.empty()) {
    std::vector<const LocalRange*> hashed_pieces;
    std::vector<ByteSpan> messages;
    for (MutableByteSpan space(buffer.get(), kHashBatchBytes);
         !pieces.empty() && pieces.front().range.size_bytes <= space.size(); pieces = pieces.subspan(1)) {
      const auto& [path_index, range] = pieces.front();
      if (Result<> result = reader.read_entry(index_->get_path_entry(path_index), range.offset,
                                              space.first(range.size_bytes));
          !result) {
        const FileErrorCause cause = result.error().file_cause;
        // A verification ignores retired paths.
        const bool is_ignored = requires_read_access_ && path_index >= index_->files.get_entries().size();
        if (!is_ignored && (cause == FileErrorCause::kTransient ||
                            (cause == FileErrorCause::kAccessDenied && requires_read_access_)))
          return result;
        handle_hash(pieces.front(), {});
        continue;
      }
      hashed_pieces.push_back(&pieces.front());
      messages.emplace_back(space.first(range.size_bytes));
      space = space.subspan(range.size_bytes);
    }
    const std::vector<Digest> digests = compute_sha256_batch(messages);
    for (size_t index = 0; index < digests.size(); ++index)
      handle_hash(*hashed_pieces[index], shorten_digest(digests[index]));
  }
  return {};
}

void LocalTree::record_piece_hash(const MatchHandler& handle_match, const LocalRange& piece,
                                  const ShortHash& hash) {
  piece_hashes_[get_piece_index(piece)] = hash;
  const TreeEntry& entry = index_->get_path_entry(piece.path_index);
  if (piece.path_index >= index_->files.get_entries().size() || piece.range.offset >= entry.range.size_bytes)
    return;
  const PieceIndex piece_index = entry.first_piece_index + (piece.range.offset / kPieceBytes);
  if (hash == index_->files.get_piece_hashes()[piece_index]) handle_match(piece_index);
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

void LocalTree::detect_fixed_modes() {
  std::map<std::optional<uint64_t>, bool> has_modes_by_device;
  for (const TreeEntry& entry : index_->files.get_entries()) {
    LocalEntry& local = entries_[index_->files.get_entry_index(entry)];
    if (!local.has_same_content || local.type == entry.type) continue;
    const std::filesystem::path directory = root_.path / entry.directory;
    const auto [has_modes, is_new] = has_modes_by_device.try_emplace(get_device(*file_system_, directory));
    if (is_new) {
      const auto file_system = file_system_->confine_changes(root_.path, root_.relocated_directories);
      has_modes->second = probe_volume_modes(*file_system, root_.path, directory)
                              .value_or(!file_system_->get_volume_traits(directory).may_lack_modes);
    }
    local.has_fixed_mode = !has_modes->second;
  }
}

std::vector<VolumeSpace> LocalTree::compute_changed_space() const {
  SpaceCounter counter(*file_system_);
  counter.add_copied_files(root_.path, copied_files_);
  for (const TreeEntry& entry : index_->files.get_entries()) {
    if (!entries_[index_->files.get_entry_index(entry)].has_same_content)
      counter.add_entry(index_->file_hash ? root_.path.parent_path() : root_.path / entry.directory, entry);
  }
  if (!index_->file_hash && !counter.get_volumes().empty()) counter.add_commit_state(root_.path, *index_);
  return counter.get_volumes();
}

Result<std::shared_ptr<File>> LocalTree::open_entry(const TreeEntry& entry) const {
  return file_system_->open_file(index_->file_hash ? root_.path : root_.path / root_.get_local_path(entry),
                                 OpenMode::kRead);
}

}  // namespace rankcast
