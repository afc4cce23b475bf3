#include "tree/file_table.hpp"

namespace rankcast {
namespace {

bool is_valid_path_component(std::string_view component) {
  // The last condition refuses the separators and drive letters of the platform.
  return !component.empty() && component != "." && component != ".." &&
         component.find('\0') == std::string_view::npos &&
         !std::filesystem::path(component).has_parent_path();
}

TreeEntry read_tree_entry(ByteReader& reader, std::string_view previous_path) {
  TreeEntry entry{.path = std::string(previous_path.substr(0, reader.read_varint(previous_path.size())))};
  entry.path += as_string_view(reader.read_sized_bytes());
  entry.path.shrink_to_fit();
  entry.type = reader.read_enum(EntryType::kLink);
  entry.retired_version_count = reader.read_integer<uint8_t>();
  if (entry.type == EntryType::kLink) {
    entry.link_target = reader.read_string();
    if (entry.link_target.empty() || entry.link_target.find('\0') != std::string::npos) reader.set_invalid();
  }
  if (entry.path <= previous_path || !is_valid_entry_path(entry.path)) reader.set_invalid();
  return entry;
}

}  // namespace

EntryType get_entry_type(const FileStatus& status) {
  if (status.is_regular_file) return status.is_executable ? EntryType::kExecutable : EntryType::kFile;
  if (status.is_directory) return EntryType::kDirectory;
  return status.is_symbolic_link ? EntryType::kLink : EntryType::kSpecial;
}

bool is_valid_entry_path(std::string_view path) {
  const bool is_reserved = std::ranges::equal(path.substr(0, kReservedPathPrefix.size()), kReservedPathPrefix,
                                              {}, [](unsigned char byte) { return std::tolower(byte); });
  if (is_reserved || path.size() > kMaxEntryPathBytes) return false;
  for (size_t end = path.find('/'); end != std::string_view::npos; end = path.find('/')) {
    if (!is_valid_path_component(path.substr(0, end))) return false;
    path.remove_prefix(end + 1);
  }
  return is_valid_path_component(path);
}

std::string_view get_parent_path(std::string_view path) {
  const size_t end = path.rfind('/');
  return path.substr(0, end == std::string_view::npos ? 0 : end);
}

void FileTable::add_entry(TreeEntry entry) {
  entry.range.offset = get_stream_size();
  entry.first_piece_index = get_piece_count();
  for (const ByteRange& piece : split_range(entry.range, kPieceBytes)) {
    pieces_.push_back({piece.offset, static_cast<uint32_t>(entries_.size())});
  }
  piece_hashes_.resize(pieces_.size());
  entries_.push_back(std::move(entry));
}

std::optional<size_t> FileTable::find_entry(std::string_view path) const {
  const auto entry = std::ranges::lower_bound(entries_, path, {}, &TreeEntry::path);
  if (entry == entries_.end() || entry->path != path) return std::nullopt;
  return entry - entries_.begin();
}

ByteRange FileTable::get_piece_range(PieceIndex index) const {
  return intersect_ranges({pieces_[index].offset, kPieceBytes}, get_piece_entry(index).range);
}

PieceIndex FileTable::find_piece(uint64_t offset) const {
  return std::ranges::upper_bound(pieces_, offset, {}, &Piece::offset) - pieces_.begin() - 1;
}

// Sizes, paths and hashes are separate columns, which compress better than rows.
void write_file_table(ByteWriter& writer, const FileTable& table) {
  writer.write_varint(table.get_entries().size());
  for (const TreeEntry& entry : table.get_entries()) writer.write_varint(entry.range.size_bytes);
  std::string_view previous_path;
  for (const TreeEntry& entry : table.get_entries()) {
    const size_t prefix_bytes = std::ranges::mismatch(previous_path, entry.path).in1 - previous_path.begin();
    previous_path = entry.path;
    writer.write_varint(prefix_bytes);
    writer.write_string(previous_path.substr(prefix_bytes));
    writer.write_integer(static_cast<uint8_t>(entry.type));
    writer.write_integer(entry.retired_version_count);
    if (entry.type == EntryType::kLink) writer.write_string(entry.link_target);
  }
  for (const ShortHash& hash : table.get_piece_hashes()) writer.write_bytes(hash);
}

FileTable read_file_table(ByteReader& reader) {
  std::vector<uint64_t> sizes(reader.read_varint(std::min(kMaxEntryCount, reader.get_remaining_size())));
  size_t piece_count = 0;
  for (uint64_t& size_bytes : sizes) {
    size_bytes = reader.read_varint(kMaxContentBytes);
    piece_count += count_pieces(size_bytes);
  }
  if (piece_count > reader.get_remaining_size() / kShortHashBytes) reader.set_invalid();
  FileTable table;
  table.reserve_entries(sizes.size());
  std::string_view previous_path;
  for (const uint64_t size_bytes : sizes) {
    TreeEntry entry = read_tree_entry(reader, previous_path);
    entry.range.size_bytes = size_bytes;
    if (size_bytes > 0 && !is_file_type(entry.type)) reader.set_invalid();
    if (!reader.is_valid()) return {};
    table.add_entry(std::move(entry));
    previous_path = table.get_entries().back().path;
  }
  for (PieceIndex index = 0; index < table.get_piece_count(); ++index) {
    table.set_piece_hash(index, reader.read_array<kShortHashBytes>());
  }
  return table;
}

}  // namespace rankcast
