#include "update/scan/local_pieces.hpp"

namespace rankcast {

void LocalPieces::add_tree(const LocalTree& tree) {
  for (const LocalRange& piece : tree.list_pieces()) {
    locations_.push_back(
        {tree.get_piece_hash(piece),
         static_cast<uint32_t>(trees_.size()),
         {static_cast<uint32_t>(piece.path_index), static_cast<uint32_t>(piece.range.offset / kPieceBytes)}});
  }
  std::ranges::sort(locations_, {}, &Location::hash);
  trees_.push_back(&tree);
}

const LocalPieces::Location* LocalPieces::find_hash(const ShortHash& hash) const {
  const auto location = std::ranges::lower_bound(locations_, hash, {}, &Location::hash);
  return location != locations_.end() && location->hash == hash ? &*location : nullptr;
}

std::optional<PieceId> LocalPieces::find_piece(std::string_view path, uint32_t piece_number) const {
  for (const LocalTree* tree : trees_) {
    const std::optional<size_t> path_index = tree->get_index().find_path(path);
    if (!path_index) continue;
    const ByteRange range = get_file_piece_range(tree->get_entry(*path_index).size_bytes, piece_number);
    if (range.size_bytes > 0)
      return PieceId{tree->get_piece_hash({*path_index, range}), static_cast<uint32_t>(range.size_bytes)};
  }
  return std::nullopt;
}

LocalPieces::Reader::Reader(const LocalPieces& pieces) : pieces_(&pieces) {
  std::ranges::transform(pieces.trees_, std::back_inserter(readers_), &LocalTree::make_reader);
}

Result<> LocalPieces::Reader::read_piece(const Location& location, uint64_t offset,
                                         MutableByteSpan destination) {
  const TreeEntry& entry =
      pieces_->trees_[location.tree_index]->get_index().get_path_entry(location.piece.path_index);
  return readers_[location.tree_index].read_entry(
      entry, (uint64_t{location.piece.piece_number} * kPieceBytes) + offset, destination);
}

}  // namespace rankcast
