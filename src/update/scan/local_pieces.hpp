// The pieces of the files at the output, by path and by hash.
#pragma once

#include "update/scan/local_tree.hpp"

namespace rankcast {

struct PieceId {
  ShortHash hash{};
  uint32_t size_bytes = 0;
};

class LocalPieces {
 public:
  struct Location {
    ShortHash hash{};
    uint32_t file_index = 0;  ///< In the concatenation of the paths of all trees.
    uint32_t piece_number = 0;

    [[nodiscard]] uint64_t get_offset() const { return uint64_t{piece_number} * kPieceBytes; }
  };

  /// `tree` must be scanned, and outlive this object.
  void add_tree(const LocalTree& tree);

  [[nodiscard]] bool is_empty() const { return locations_.empty(); }
  [[nodiscard]] const Location* find_hash(const ShortHash& hash) const;
  [[nodiscard]] std::optional<PieceId> find_piece(std::string_view path, uint32_t piece_number) const;
  [[nodiscard]] Result<std::shared_ptr<File>> open_file(size_t file_index) const;

  /// Reads pieces on one thread.
  class Reader {
   public:
    explicit Reader(const LocalPieces& pieces);
    Result<> read_piece(const Location& location, uint64_t offset, MutableByteSpan destination) {
      return read_file(location.file_index, location.get_offset() + offset, destination);
    }
    Result<> read_file(size_t file_index, uint64_t offset, MutableByteSpan destination);

   private:
    const LocalPieces* pieces_;
    std::vector<EntryReader> readers_;
  };

 private:
  /// Returns the index of the tree, and the path index in it.
  [[nodiscard]] std::pair<size_t, size_t> split_file_index(size_t file_index) const;

  std::vector<const LocalTree*> trees_;
  size_t file_count_ = 0;
  std::vector<Location> locations_;  ///< Sorted by hash.
};

}  // namespace rankcast
