#include "update/delta_spool.hpp"

namespace rankcast {
namespace {

/// A negative level omits the entropy coding of literals, so a block decodes faster.
constexpr int kSpoolCompressionLevel = -1;

}  // namespace

Result<> DeltaSpool::create_file() {
  const std::filesystem::path path = directory_ / "spool";
  RANKCAST_RETURN_IF_ERROR(file_system_->create_directories(directory_));
  const auto file = file_system_->open_replacement_file(path, OpenMode::kReadWriteOrCreate, {});
  RANKCAST_RETURN_IF_ERROR(file);
  file_ = *file;
  for (const std::filesystem::path& unused_path : {path, directory_, directory_.parent_path()}) {
    if (!file_system_->remove_file(unused_path)) break;
  }
  return {};
}

Result<> DeltaSpool::write_piece(const PieceId& piece, const ScheduledSegment& segment,
                                 const DeltaTable& delta, uint64_t target_offset) {
  Bytes frames;
  std::vector<ByteRange> ranges;
  for (const ByteRange& block : split_range({target_offset, piece.size_bytes}, kSpoolBlockBytes)) {
    const Bytes frame = encode_frame(delta.encode_part(block), kSpoolCompressionLevel, std::nullopt);
    ranges.push_back({frames.size(), frame.size()});
    ByteWriter(frames).write_bytes(frame);
  }
  const std::scoped_lock lock(mutex_);
  if (has_yielded_space_) return {};
  if (!file_) RANKCAST_RETURN_IF_ERROR(create_file());
  RANKCAST_RETURN_IF_ERROR(file_->write_at(size_bytes_, frames));
  for (ByteRange& range : ranges) range.offset += size_bytes_;
  pieces_.try_emplace(piece.hash, &segment, std::move(ranges));
  size_bytes_ += frames.size();
  return {};
}

Result<> DeltaSpool::yield_space(Result<> result) {
  if (result || result.error().file_cause != FileErrorCause::kNoSpace) return result;
  const std::scoped_lock lock(mutex_);
  if (!file_) return result;
  has_yielded_space_ = true;
  return file_->set_size(0);
}

std::optional<DeltaSpool::SpooledPiece> DeltaSpool::find_piece(const ShortHash& hash) {
  const std::scoped_lock lock(mutex_);
  const auto piece = pieces_.find(hash);
  if (has_yielded_space_ || piece == pieces_.end()) return std::nullopt;
  return SpooledPiece{piece->second.first, piece->second.second};
}

Result<Bytes> DeltaSpool::read_block(ByteRange frame_range) const {
  Bytes frame(frame_range.size_bytes);
  RANKCAST_RETURN_IF_ERROR(file_->read_at(frame_range.offset, frame));
  return decode_frame(std::move(frame), std::nullopt);
}

}  // namespace rankcast
