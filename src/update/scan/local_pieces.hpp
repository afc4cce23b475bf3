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
    uint32_t tree_index = 0;
    LocalPiece piece;
  };

  /// `tree` must be scanned, and outlive this object.
  void add_tree(const LocalTree& tree);

  [[nodiscard]] bool is_empty() const { return locations_.empty(); }
  [[nodiscard]] const Location* find_hash(const ShortHash& hash) const;
  [[nodiscard]] std::optional<PieceId> find_piece(std::string_view path, uint32_t piece_number) const;

  /// Reads pieces on one thread.
  class Reader {
   public:
    explicit Reader(const LocalPieces& pieces);
    Result<> read_piece(const Location& location, uint64_t offset, MutableByteSpan destination);

   private:
    const LocalPieces* pieces_;
    std::vector<EntryReader> readers_;
  };

 private:
  std::vector<const LocalTree*> trees_;
  std::vector<Location> locations_;  ///< Sorted by hash.
};

}  // namespace rankcast
