#include "tree/tree_index.hpp"

namespace rankcast {
namespace {

void write_piece_list(ByteWriter& writer, std::span<const PieceIndex> pieces) {
  writer.write_varint(pieces.size());
  PieceIndex next_index = 0;
  for (const PieceIndex index : pieces) {
    writer.write_varint(index - next_index);
    next_index = index + 1;
  }
}

std::vector<PieceIndex> read_piece_list(ByteReader& reader, PieceIndex piece_count) {
  std::vector<PieceIndex> pieces(reader.read_varint(piece_count));
  PieceIndex next_index = 0;
  for (PieceIndex& index : pieces) {
    index = next_index + reader.read_varint<PieceIndex>(piece_count);
    if (index >= piece_count) reader.set_invalid();
    next_index = index + 1;
  }
  return pieces;
}

// Source pieces are stored as differences, modulo 2^32.
void write_delta_segment(ByteWriter& writer, const DeltaSegment& segment) {
  write_byte_range(writer, segment.frame);
  write_piece_list(writer, segment.target_pieces);
  write_piece_list(writer, segment.new_source_pieces);
  writer.write_varint(segment.source_pieces.size());
  LocalPiece previous;
  for (const LocalPiece& piece : segment.source_pieces) {
    writer.write_varint(piece.path_index - previous.path_index);
    writer.write_varint(piece.piece_number - previous.piece_number);
    previous = piece;
  }
  writer.write_bytes(segment.source_hash);
}

DeltaSegment read_delta_segment(ByteReader& reader, const TreeIndex& tree) {
  DeltaSegment segment{.frame = read_byte_range(reader)};
  segment.target_pieces = read_piece_list(reader, tree.files.get_piece_count());
  segment.new_source_pieces = read_piece_list(reader, tree.files.get_piece_count());
  segment.source_pieces.resize(reader.read_varint(reader.get_remaining_size()));
  LocalPiece previous;
  for (LocalPiece& piece : segment.source_pieces) {
    piece = {previous.path_index + reader.read_varint<uint32_t>(),
             previous.piece_number + reader.read_varint<uint32_t>()};
    if (piece.path_index >= tree.get_path_count()) reader.set_invalid();
    previous = piece;
  }
  segment.source_hash = reader.read_array<kShortHashBytes>();
  return segment;
}

bool has_valid_hierarchy(const TreeIndex& index) {
  const std::vector<TreeEntry>& entries = index.files.get_entries();
  if (index.file_hash)
    return index.get_path_count() == 1 && !entries.empty() && is_file_type(entries[0].type);
  return std::ranges::all_of(entries, [&](const TreeEntry& entry) {
    const std::string_view parent_path = entry.directory;
    const auto parent_index = index.files.find_entry(parent_path);
    return parent_index ? entries[*parent_index].type == EntryType::kDirectory : parent_path.empty();
  });
}

}  // namespace

const TreeEntry& TreeIndex::get_path_entry(size_t path_index) const {
  const size_t entry_count = files.get_entries().size();
  return path_index < entry_count ? files.get_entries()[path_index]
                                  : retired_files.get_entries()[path_index - entry_count];
}

std::optional<size_t> TreeIndex::find_path(std::string_view path) const {
  if (const auto index = retired_files.find_entry(path)) return files.get_entries().size() + *index;
  return files.find_entry(path);
}

void write_tree_index(const TreeIndex& index, const BlockHandler& handle_block) {
  BlockWriter blocks(handle_block);
  write_file_table(blocks, index.files);
  write_file_table(blocks, index.retired_files);
  ByteWriter writer = blocks.get_writer();
  writer.write_varint(index.file_hash ? 1 : 0);
  if (index.file_hash) writer.write_bytes(*index.file_hash);
  write_byte_range(writer, index.layout_frame);
  writer.write_varint(index.delta_segments.size());
  for (const DeltaSegment& segment : index.delta_segments) write_delta_segment(writer, segment);
  blocks.flush_block();
}

Bytes encode_tree_index(const TreeIndex& index) {
  Bytes bytes;
  write_tree_index(index, [&](ByteSpan block) { ByteWriter(bytes).write_bytes(block); });
  return bytes;
}

Result<TreeIndex> parse_tree_index(ByteSpan bytes) {
  ByteReader reader(bytes);
  TreeIndex index{.files = read_file_table(reader), .retired_files = read_file_table(reader)};
  if (reader.read_varint(1) == 1) index.file_hash = reader.read_array<kDigestBytes>();
  index.layout_frame = read_byte_range(reader);
  for (uint64_t count = reader.read_varint(); count > 0 && reader.is_valid(); --count) {
    index.delta_segments.push_back(read_delta_segment(reader, index));
  }
  if (!has_valid_hierarchy(index)) reader.set_invalid();
  return accept_tree_part(reader, std::move(index), "index");
}

}  // namespace rankcast
