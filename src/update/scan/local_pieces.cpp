#include "update/scan/local_pieces.hpp"

namespace rankcast {

void LocalPieces::add_tree(const LocalTree& tree) {
  for (const LocalRange& piece : tree.list_pieces()) {
    locations_.push_back({tree.get_piece_hash(piece), static_cast<uint32_t>(file_count_ + piece.path_index),
                          static_cast<uint32_t>(piece.range.offset / kPieceBytes)});
  }
  std::ranges::sort(locations_, {}, &Location::hash);
  trees_.push_back(&tree);
  file_count_ += tree.get_index().get_path_count();
}

std::pair<size_t, size_t> LocalPieces::split_file_index(size_t file_index) const {
  size_t tree_index = 0;
  for (; file_index >= trees_[tree_index]->get_index().get_path_count(); ++tree_index)
    file_index -= trees_[tree_index]->get_index().get_path_count();
  return {tree_index, file_index};
}

Result<std::shared_ptr<File>> LocalPieces::open_file(size_t file_index) const {
  const auto [tree_index, path_index] = split_file_index(file_index);
  return trees_[tree_index]->open_file(path_index);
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

Result<> LocalPieces::Reader::read_file(size_t file_index, uint64_t offset, MutableByteSpan destination) {
  const auto [tree_index, path_index] = pieces_->split_file_index(file_index);
  return readers_[tree_index].read_entry(pieces_->trees_[tree_index]->get_index().get_path_entry(path_index),
                                         offset, destination);
}

}  // namespace rankcast
