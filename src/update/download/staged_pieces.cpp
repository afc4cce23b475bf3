#include "update/download/staged_pieces.hpp"

#include <numeric>
#include <utility>

#include "base/sha256_batch.hpp"
#include "wire/packet_protection.hpp"

namespace rankcast {

StagedPieces::StagedPieces(const FileTable& files, EntryOpener open_staged_file)
    : files_(&files),
      stream_size_bytes_(files.get_stream_size()),
      open_staged_file_(std::move(open_staged_file)),
      states_(files.get_piece_count()),
      pieces_by_hash_(files.get_piece_count()) {
  std::iota(pieces_by_hash_.begin(), pieces_by_hash_.end(), 0);
  std::ranges::stable_sort(pieces_by_hash_, {},
                           [&](PieceIndex index) { return files.get_piece_hashes()[index]; });
}

std::span<const PieceIndex> StagedPieces::find_pieces(const ShortHash& hash) const {
  return std::ranges::equal_range(pieces_by_hash_, hash, {},
                                  [this](PieceIndex index) { return files_->get_piece_hashes()[index]; });
}

void StagedPieces::count_installed_piece(PieceIndex index) {
  count_bytes(index, files_->get_piece_range(index).size_bytes, DataOrigin::kDisk);
  states_[index].is_installed = true;
}

void StagedPieces::count_bytes(PieceIndex index, uint64_t size_bytes, DataOrigin origin) {
  if (!states_[index].is_installed)
    (origin == DataOrigin::kDisk ? disk_bytes_ : network_bytes_) += size_bytes;
}

void StagedPieces::add_file(const TreeEntry& entry) {
  PieceIndex index = entry.first_piece_index;
  for (const ByteRange& range : split_range(entry.range, kPieceBytes)) {
    states_[index].is_staged = true;
    states_[index++].missing_bytes = range.size_bytes;
  }
}

void StagedPieces::adopt_piece(PieceIndex index, ByteSpan bytes) {
  if (compute_short_hash(bytes) != files_->get_piece_hashes()[index]) return;
  states_[index].checksum = compute_crc32c(bytes, 0);
  count_bytes(index, states_[index].missing_bytes.exchange(0), DataOrigin::kDisk);
}

Result<std::shared_ptr<File>> StagedPieces::write_part(PieceIndex index, uint64_t stream_offset,
                                                       ByteSpan bytes) {
  const TreeEntry& entry = files_->get_piece_entry(index);
  auto file = open_staged_file_(entry);
  RANKCAST_RETURN_IF_ERROR(file);
  if (stream_offset == entry.range.offset && entry.range.size_bytes >= kMinAnnouncedFileBytes)
    (*file)->announce_size(entry.range.size_bytes);
  RANKCAST_RETURN_IF_ERROR((*file)->write_at(stream_offset - entry.range.offset, bytes));
  return file;
}

// Any piece can be the last write of its file.
void StagedPieces::finish_piece(File& file, PieceIndex index) {
  file.backdate_modification_time();
  const std::scoped_lock lock(written_pieces_mutex_);
  written_pieces_.push_back(index);
  if (files_->get_piece_range(index).size_bytes == kPieceBytes) ++written_piece_count_;
}

std::vector<PieceIndex> StagedPieces::take_written_pieces() {
  const std::scoped_lock lock(written_pieces_mutex_);
  written_piece_count_ = 0;
  return std::exchange(written_pieces_, {});
}

Result<> StagedPieces::store_pieces(std::span<const ByteSpan> pieces, DataOrigin origin) {
  const std::vector<Digest> digests = compute_sha256_batch(pieces);
  for (size_t index = 0; index < pieces.size(); ++index)
    RANKCAST_RETURN_IF_ERROR(store_piece(pieces[index], shorten_digest(digests[index]), origin));
  return {};
}

Result<> StagedPieces::store_piece(ByteSpan bytes, const ShortHash& hash, DataOrigin origin) {
  for (const PieceIndex index : find_pieces(hash)) {
    uint32_t size_bytes = bytes.size();
    if (!states_[index].missing_bytes.compare_exchange_strong(size_bytes, 0)) continue;
    states_[index].checksum = compute_crc32c(bytes, 0);
    const auto file = write_part(index, files_->get_piece_range(index).offset, bytes);
    if (!file) states_[index].missing_bytes = size_bytes;
    RANKCAST_RETURN_IF_ERROR(file);
    finish_piece(**file, index);
    count_bytes(index, size_bytes, origin);
  }
  return {};
}

Result<> StagedPieces::store_range(DataOrigin origin, uint64_t stream_offset, ByteSpan bytes) {
  for (PieceIndex index = files_->find_piece(stream_offset); !bytes.empty(); ++index) {
    const size_t size_bytes =
        intersect_ranges(files_->get_piece_range(index), {stream_offset, bytes.size()}).size_bytes;
    if (is_missing(index)) {
      RANKCAST_RETURN_IF_ERROR(store_part(index, stream_offset, bytes.first(size_bytes)));
      count_bytes(index, size_bytes, origin);
    }
    stream_offset += size_bytes;
    bytes = bytes.subspan(size_bytes);
  }
  return {};
}

Result<> StagedPieces::store_part(PieceIndex index, uint64_t stream_offset, ByteSpan bytes) {
  const auto file = write_part(index, stream_offset, bytes);
  RANKCAST_RETURN_IF_ERROR(file);
  if (states_[index].missing_bytes.fetch_sub(bytes.size()) > bytes.size()) return {};
  const TreeEntry& entry = files_->get_piece_entry(index);
  const ByteRange range = get_file_piece_range(entry.range.size_bytes, index - entry.first_piece_index);
  EntryReader reader([&](const TreeEntry& /*entry*/) { return *file; });
  const Result<ByteSpan> piece = bytes.size() == range.size_bytes ? bytes : reader.read_range(entry, range);
  RANKCAST_RETURN_IF_ERROR(piece);
  if (compute_short_hash(*piece) != files_->get_piece_hashes()[index]) {
    return make_error(ErrorCode::kIo, "the staged copy of {} does not match its hash at offset {}",
                      entry.get_path(), range.offset);
  }
  states_[index].checksum = compute_crc32c(*piece, 0);
  finish_piece(**file, index);
  return {};
}

Result<> StagedPieces::verify_pieces(std::span<const LocalRange> pieces) const {
  EntryReader reader = make_reader();
  for (const auto& [entry_index, range] : pieces) {
    const TreeEntry& entry = files_->get_entries()[entry_index];
    const Result<ByteSpan> bytes = reader.read_range(entry, range);
    if (bytes &&
        compute_crc32c(*bytes, 0) == states_[entry.first_piece_index + (range.offset / kPieceBytes)].checksum)
      continue;
    return make_error(ErrorCode::kIo, "the staged copy of {} is damaged at offset {}{}", entry.get_path(),
                      range.offset, bytes ? "" : ": " + bytes.error().message);
  }
  return {};
}

std::vector<ByteRange> StagedPieces::list_missing_ranges() const {
  std::vector<ByteRange> ranges;
  for (PieceIndex index = 0; index < states_.size(); ++index) {
    if (is_missing(index)) append_range(ranges, files_->get_piece_range(index));
  }
  return ranges;
}

FetchProgress StagedPieces::get_progress() const {
  const uint64_t disk_bytes = disk_bytes_;
  return {.size_bytes = stream_size_bytes_,
          .verified_bytes = disk_bytes + network_bytes_,
          .resumed_bytes = disk_bytes};
}

}  // namespace rankcast
