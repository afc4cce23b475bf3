// Writes the pieces of the files that an update replaces, and tracks which of them are verified.
#pragma once

#include <atomic>
#include <mutex>

#include "client/fetch_output.hpp"
#include "tree/entry_reader.hpp"
#include "update/scan/range_jobs.hpp"

namespace rankcast {

/// ext4 packs smaller files in the order of their writeback, and puts each other one into any hole that fits
/// it.
inline constexpr uint64_t kMinAnnouncedFileBytes = uint64_t{64} << 10;

enum class DataOrigin : uint8_t { kDisk, kNetwork };

/// The methods that store data may run concurrently, but store_pieces() not with store_range().
class StagedPieces {
 public:
  StagedPieces(const FileTable& files, EntryOpener open_staged_file);

  /// Counts a piece that the output has at its position. Its file may still have to be staged.
  void count_installed_piece(PieceIndex index);

  /// Like count_installed_piece(), after add_file(). It ignores a piece that is counted when it is stored.
  void count_kept_piece(PieceIndex index) {
    if (!states_[index].is_staged) count_installed_piece(index);
  }

  /// Marks all pieces of the file as missing.
  void add_file(const TreeEntry& entry);

  /// Accepts a piece that an earlier fetch has staged, if `bytes` match its hash.
  void adopt_piece(PieceIndex index, ByteSpan bytes);

  /// Writes each of `pieces` to each missing piece that has its hash. Two hash in about the time of one.
  Result<> store_pieces(std::span<const ByteSpan> pieces, DataOrigin origin);

  /// Writes the parts of `bytes` that belong to missing pieces. No byte of the stream may be stored twice.
  /// Fails if a piece is then complete and does not match its hash.
  Result<> store_range(DataOrigin origin, uint64_t stream_offset, ByteSpan bytes);

  /// Returns the pieces that have been written completely since the previous call. It is thread-safe.
  std::vector<PieceIndex> take_written_pieces();
  [[nodiscard]] size_t get_written_piece_count() const { return written_piece_count_; }

  /// Reads complete pieces back, and fails unless they still have the bytes that matched their hashes.
  [[nodiscard]] Result<> verify_pieces(std::span<const LocalRange> pieces) const;

  [[nodiscard]] bool is_missing(PieceIndex index) const { return states_[index].missing_bytes > 0; }
  [[nodiscard]] std::span<const PieceIndex> find_pieces(const ShortHash& hash) const;

  /// Returns the ranges of the stream that the missing pieces cover.
  [[nodiscard]] std::vector<ByteRange> list_missing_ranges() const;
  [[nodiscard]] EntryReader make_reader() const { return EntryReader(open_staged_file_); }
  [[nodiscard]] FetchProgress get_progress() const;

 private:
  struct PieceState {
    std::atomic<uint32_t> missing_bytes = 0;
    uint32_t checksum =
        0;  ///< The CRC-32C of the verified bytes, which is several times as fast as their hash.
    bool is_staged = false;
    bool is_installed = false;
  };

  Result<std::shared_ptr<File>> write_part(PieceIndex index, uint64_t stream_offset, ByteSpan bytes);
  Result<> store_piece(ByteSpan bytes, const ShortHash& hash, DataOrigin origin);
  Result<> store_part(PieceIndex index, uint64_t stream_offset, ByteSpan bytes);
  void finish_piece(File& file, PieceIndex index);
  void count_bytes(PieceIndex index, uint64_t size_bytes, DataOrigin origin);

  const FileTable* files_;
  uint64_t stream_size_bytes_;
  EntryOpener open_staged_file_;
  std::vector<PieceState> states_;
  std::vector<PieceIndex> pieces_by_hash_;
  std::atomic<uint64_t> disk_bytes_ = 0;
  std::atomic<uint64_t> network_bytes_ = 0;
  std::mutex written_pieces_mutex_;
  std::vector<PieceIndex> written_pieces_;
  std::atomic<size_t> written_piece_count_ = 0;  ///< Of those with kPieceBytes in `written_pieces_`.
};

}  // namespace rankcast
