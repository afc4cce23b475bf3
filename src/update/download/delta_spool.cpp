#include "update/download/delta_spool.hpp"

#include "wire/packet_protection.hpp"

namespace rankcast {
namespace {

/// A negative level omits the entropy coding of literals, so a block decodes faster.
constexpr int kSpoolCompressionLevel = -1;

/// A record starts with the size and the CRC-32C of its body. That has the hash of the piece, the combined
/// hash of its sources, and the frame of each block with its size.
constexpr size_t kSpoolHeaderBytes = 2 * sizeof(uint32_t);
constexpr size_t kMaxSpoolRecordBytes = 16 * kPieceBytes;

/// Bounds the time for which a cancellation waits.
constexpr uint64_t kAdoptedBytesPerCall = 16 * kPieceBytes;

/// `reader` is at the first frame of a record that ends at `end_offset` of the file.
std::vector<ByteRange> read_frame_ranges(ByteReader& reader, uint64_t end_offset) {
  std::vector<ByteRange> ranges;
  while (reader.is_valid() && reader.get_remaining_size() > 0) {
    const size_t size_bytes = reader.read_sized_bytes().size();
    ranges.push_back({end_offset - reader.get_remaining_size() - size_bytes, size_bytes});
  }
  return ranges;
}

}  // namespace

std::map<ShortHash, ScheduledPiece> list_spooled_pieces(const DeltaSchedule& schedule) {
  std::map<ShortHash, ScheduledPiece> pieces;
  for (const std::vector<ScheduledSegment>& round : schedule.rounds) {
    for (const ScheduledSegment& segment : round) {
      for (size_t index = 0; index < segment.targets.size(); ++index) {
        if (segment.target_uses[index] == PieceUse::kSpool)
          pieces.emplace(segment.targets[index].hash,
                         ScheduledPiece{&segment, segment.targets[index].size_bytes});
      }
    }
  }
  return pieces;
}

bool remove_spool_file(FileSystem& file_system, const std::filesystem::path& path) {
  if (!file_system.get_link_status(path).value_or(std::nullopt) || !file_system.remove_file(path))
    return false;
  std::ignore = file_system.remove_empty_directory(path.parent_path());
  return true;
}

Result<> DeltaSpool::open_file() {
  RANKCAST_RETURN_IF_ERROR(file_system_->create_directories(path_.parent_path()));
  const auto open_path = [this] {
    return file_system_->open_replacement_file(path_, OpenMode::kReadWriteOrCreate, output_path_);
  };
  auto file = open_path();
  // Another user can have left the file.
  if (!file && file.error().file_cause == FileErrorCause::kAccessDenied && file_system_->remove_file(path_))
    file = open_path();
  RANKCAST_RETURN_IF_ERROR(file);
  file_ = *file;
  return {};
}

bool DeltaSpool::adopt_pieces(const DeltaSchedule& schedule) {
  const std::scoped_lock lock(mutex_);
  if (!file_) {
    if (!file_system_->get_link_status(path_).value_or(std::nullopt) || !open_file()) return true;
    scheduled_pieces_ = list_spooled_pieces(schedule);
  }
  const uint64_t file_size_bytes = file_->get_status().value_or(FileStatus()).size_bytes;
  for (const uint64_t end = size_bytes_ + kAdoptedBytesPerCall; size_bytes_ < end;) {
    if (adopt_record(file_size_bytes)) continue;
    scheduled_pieces_.clear();
    if (pieces_.empty()) size_bytes_ = 0;
    std::ignore = file_->set_size(size_bytes_);
    return true;
  }
  return false;
}

bool DeltaSpool::adopt_record(uint64_t file_size_bytes) {
  Bytes header(kSpoolHeaderBytes);
  if (file_->read_at(size_bytes_, header) != header.size()) return false;
  ByteReader header_reader(header);
  const auto body_size_bytes = header_reader.read_integer<uint32_t>();
  const auto checksum = header_reader.read_integer<uint32_t>();
  const uint64_t end_offset = size_bytes_ + header.size() + body_size_bytes;
  if (body_size_bytes > kMaxSpoolRecordBytes || end_offset > file_size_bytes) return false;
  Bytes body(body_size_bytes);
  if (file_->read_at(size_bytes_ + header.size(), body) != body.size() || compute_crc32c(body, 0) != checksum)
    return false;
  ByteReader reader(body);
  const ShortHash hash = reader.read_array<kShortHashBytes>();
  const ShortHash source_hash = reader.read_array<kShortHashBytes>();
  std::vector<ByteRange> ranges = read_frame_ranges(reader, end_offset);
  if (!reader.is_valid()) return false;
  size_bytes_ = end_offset;
  const auto piece = scheduled_pieces_.find(hash);
  if (piece == scheduled_pieces_.end() || piece->second.segment->source_hash != source_hash) return true;

  if (ranges.size() == split_range({0, piece->second.size_bytes}, kSpoolBlockBytes).size())
    pieces_.try_emplace(hash, piece->second.segment, std::move(ranges));
  return true;
}

bool DeltaSpool::needs_segment(const ScheduledSegment& segment) {
  for (size_t index = 0; index < segment.targets.size(); ++index) {
    const PieceUse use = segment.target_uses[index];
    if (use == PieceUse::kStage || (use == PieceUse::kSpool && !find_piece(segment.targets[index].hash)))
      return true;
  }
  return false;
}

Result<> DeltaSpool::write_piece(const PieceId& piece, const ScheduledSegment& segment,
                                 const DeltaTable& delta, uint64_t target_offset) {
  if (find_piece(piece.hash)) return {};
  Bytes body;
  ByteWriter writer(body);
  writer.write_bytes(piece.hash);
  writer.write_bytes(segment.source_hash);
  for (const ByteRange& block : split_range({target_offset, piece.size_bytes}, kSpoolBlockBytes))
    writer.write_sized_bytes(encode_frame(delta.encode_part(block), kSpoolCompressionLevel, std::nullopt));
  Bytes header;
  ByteWriter(header).write_integer(static_cast<uint32_t>(body.size()));
  ByteWriter(header).write_integer(compute_crc32c(body, 0));
  const std::scoped_lock lock(mutex_);
  if (has_yielded_space_) return {};
  if (!file_) RANKCAST_RETURN_IF_ERROR(open_file());
  RANKCAST_RETURN_IF_ERROR(file_->write_at(size_bytes_, header));
  RANKCAST_RETURN_IF_ERROR(file_->write_at(size_bytes_ + header.size(), body));
  size_bytes_ += header.size() + body.size();
  ByteReader reader(ByteSpan(body).subspan(2 * kShortHashBytes));
  pieces_.try_emplace(piece.hash, &segment, read_frame_ranges(reader, size_bytes_));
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
