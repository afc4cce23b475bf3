#include "tree/file_table.hpp"

namespace rankcast {
namespace {

bool is_valid_path_component(std::string_view component) try {
  // The last condition refuses the separators and drive letters of the platform.
  return !component.empty() && component != "." && component != ".." &&
         component.find('\0') == std::string_view::npos &&
         !std::filesystem::path(component).has_parent_path();
} catch (const std::system_error&) {
  return false;  // A platform with UTF-16 paths cannot convert invalid UTF-8.
}

EntryDescription read_tree_entry(ByteReader& reader, std::string_view previous_path) {
  EntryDescription entry{.path =
                             std::string(previous_path.substr(0, reader.read_varint(previous_path.size())))};
  entry.path += as_string_view(reader.read_sized_bytes());
  entry.type = reader.read_enum(EntryType::kLink);
  entry.retired_version_count = reader.read_integer<uint8_t>();
  if (entry.type == EntryType::kLink) {
    entry.link_target = reader.read_string();
    if (entry.link_target.empty() || entry.link_target.find('\0') != std::string::npos) reader.set_invalid();
  }
  if (entry.path <= previous_path || !is_valid_entry_path(entry.path)) reader.set_invalid();
  return entry;
}

/// Like `entry.get_path().compare(path)`, without an allocation.
int compare_entry_path(const TreeEntry& entry, std::string_view path) {
  for (const std::string_view part :
       {entry.directory, std::string_view(entry.directory.empty() ? "" : "/")}) {
    if (const int order = part.compare(path.substr(0, part.size())); order != 0) return order;
    path.remove_prefix(part.size());
  }
  return std::string_view(entry.name).compare(path);
}

}  // namespace

std::string TreeEntry::get_path() const {
  return directory.empty() ? name : fmt::format("{}/{}", directory, name);
}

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

const char* FileTable::store_text(std::string_view text) {
  if (text.empty()) return "";
  auto* copy = static_cast<char*>(text_memory_->allocate(text.size() + 1, 1));
  *std::ranges::copy(text, copy).out = '\0';
  return copy;
}

void FileTable::reserve_entries(size_t entry_count, size_t piece_count) {
  entries_.reserve(entry_count);
  pieces_.reserve(piece_count);
  piece_hashes_.reserve(piece_count);
}

void FileTable::add_entry(const EntryDescription& description) {
  const std::string_view path = description.path;
  const std::string_view directory = get_parent_path(path);
  const TreeEntry entry{.directory = !entries_.empty() && entries_.back().directory == directory
                                         ? entries_.back().directory
                                         : std::string_view(store_text(directory), directory.size()),
                        .name = store_text(directory.empty() ? path : path.substr(directory.size() + 1)),
                        .link_target = store_text(description.link_target),
                        .type = description.type,
                        .retired_version_count = description.retired_version_count,
                        .first_piece_index = get_piece_count(),
                        .range = {get_stream_size(), description.size_bytes}};
  for (const ByteRange& piece : split_range(entry.range, kPieceBytes)) {
    pieces_.push_back({piece.offset, static_cast<uint32_t>(entries_.size())});
  }
  piece_hashes_.resize(pieces_.size());
  entries_.push_back(entry);
}

std::optional<size_t> FileTable::find_entry(std::string_view path) const {
  const auto entry = std::ranges::partition_point(
      entries_, [&](const TreeEntry& other) { return compare_entry_path(other, path) < 0; });
  if (entry == entries_.end() || compare_entry_path(*entry, path) != 0) return std::nullopt;
  return entry - entries_.begin();
}

ByteRange FileTable::get_piece_range(PieceIndex index) const {
  return intersect_ranges({pieces_[index].offset, kPieceBytes}, get_piece_entry(index).range);
}

PieceIndex FileTable::find_piece(uint64_t offset) const {
  return std::ranges::upper_bound(pieces_, offset, {}, &Piece::offset) - pieces_.begin() - 1;
}

// Sizes, paths and hashes are separate columns, which compress better than rows.
void write_file_table(BlockWriter& blocks, const FileTable& table) {
  blocks.get_writer().write_varint(table.get_entries().size());
  for (const TreeEntry& entry : table.get_entries()) blocks.get_writer().write_varint(entry.range.size_bytes);
  std::string previous_path;
  for (const TreeEntry& entry : table.get_entries()) {
    std::string path = entry.get_path();
    const size_t prefix_bytes = std::ranges::mismatch(previous_path, path).in1 - previous_path.begin();
    ByteWriter writer = blocks.get_writer();
    writer.write_varint(prefix_bytes);
    writer.write_string(std::string_view(path).substr(prefix_bytes));
    previous_path = std::move(path);
    writer.write_integer(static_cast<uint8_t>(entry.type));
    writer.write_integer(entry.retired_version_count);
    if (entry.type == EntryType::kLink) writer.write_string(entry.link_target);
  }
  for (const ShortHash& hash : table.get_piece_hashes()) blocks.get_writer().write_bytes(hash);
}

FileTable read_file_table(ByteReader& reader) {
  std::vector<uint64_t> sizes(reader.read_varint(std::min(kMaxEntryCount, reader.get_remaining_size())));
  size_t piece_count = 0;
  for (uint64_t& size_bytes : sizes) {
    size_bytes = reader.read_varint(kMaxContentBytes);
    piece_count += count_pieces(size_bytes);
  }
  if (piece_count > reader.get_remaining_size() / kShortHashBytes) reader.set_invalid();
  if (!reader.is_valid()) return {};
  FileTable table;
  table.reserve_entries(sizes.size(), piece_count);
  std::string previous_path;
  for (const uint64_t size_bytes : sizes) {
    EntryDescription entry = read_tree_entry(reader, previous_path);
    entry.size_bytes = size_bytes;
    if (size_bytes > 0 && !is_file_type(entry.type)) reader.set_invalid();
    if (!reader.is_valid()) return {};
    table.add_entry(entry);
    previous_path = std::move(entry.path);
  }
  for (PieceIndex index = 0; index < table.get_piece_count(); ++index) {
    table.set_piece_hash(index, reader.read_array<kShortHashBytes>());
  }
  return table;
}

}  // namespace rankcast
