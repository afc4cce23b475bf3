#include "update/scan/entry_content.hpp"

namespace rankcast {
namespace {

EntryContent make_link_content(std::string_view target) {
  return {EntryType::kLink, 0, compute_short_hash(as_byte_span(target))};
}

}  // namespace

EntryContent get_listed_content(const FileTable& table, const TreeEntry& entry) {
  if (entry.type == EntryType::kLink) return make_link_content(entry.link_target);
  if (!is_file_type(entry.type)) return {entry.type};
  return {EntryType::kFile, entry.range.size_bytes, combine_hashes(table.get_piece_hashes(entry))};
}

Result<EntryContent> read_entry_content(FileSystem& file_system, const std::filesystem::path& path,
                                        const FileStatus& status) {
  if (status.is_symbolic_link) return file_system.read_link(path).map(make_link_content);
  if (!status.is_regular_file) return EntryContent{get_entry_type(status)};
  const auto file = file_system.open_replacement_file(path, OpenMode::kRead, {});
  RANKCAST_RETURN_IF_ERROR(file);
  std::vector<ShortHash> hashes;
  Bytes piece;
  for (const ByteRange& range : split_range({0, status.size_bytes}, kPieceBytes)) {
    piece.resize(range.size_bytes);
    const Result<size_t> size_bytes = (*file)->read_at(range.offset, piece);
    RANKCAST_RETURN_IF_ERROR(size_bytes);
    hashes.push_back(compute_short_hash(ByteSpan(piece).first(*size_bytes)));
  }
  return EntryContent{EntryType::kFile, status.size_bytes, combine_hashes(hashes)};
}

Result<bool> check_entry_content(FileSystem& file_system, const std::filesystem::path& path,
                                 const FileStatus& status, const EntryContent& expected,
                                 std::optional<FileTimes>& verified_times, TimeComparison comparison) {
  if (get_content_type(get_entry_type(status)) != expected.type) return false;
  if (status.is_regular_file) {
    if (status.size_bytes != expected.size_bytes) return false;
    if (verified_times && has_file_times(status, *verified_times, comparison)) return true;
  }
  const std::optional<FileTimes> times =
      get_stable_times(file_system, status, TimeComparison::kModificationTime);
  const Result<EntryContent> content = read_entry_content(file_system, path, status);
  RANKCAST_RETURN_IF_ERROR(content);
  if (*content != expected) return false;
  if (!status.is_regular_file) return true;
  // A write can have followed the read of its piece.
  const auto later_status = file_system.get_link_status(path);
  RANKCAST_RETURN_IF_ERROR(later_status);
  if (!*later_status || (*later_status)->size_bytes != status.size_bytes ||
      (*later_status)->modification_time_ns != status.modification_time_ns) {
    return false;
  }
  verified_times = times;
  return true;
}

}  // namespace rankcast
