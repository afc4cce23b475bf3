#include "update/delta_spool.hpp"

namespace rankcast {
namespace {

constexpr int kSpoolCompressionLevel = 1;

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

Result<> DeltaSpool::write_piece(const ShortHash& hash, const ScheduledSegment& segment, ByteSpan delta) {
  const Bytes frame = encode_frame(delta, kSpoolCompressionLevel, std::nullopt);
  const std::scoped_lock lock(mutex_);
  if (!file_) RANKCAST_RETURN_IF_ERROR(create_file());
  RANKCAST_RETURN_IF_ERROR(file_->write_at(size_bytes_, frame));
  frames_[hash] = {&segment, {size_bytes_, frame.size()}};
  size_bytes_ += frame.size();
  return {};
}

Result<DeltaSpool::SpooledPiece> DeltaSpool::read_piece(const ShortHash& hash) {
  std::unique_lock lock(mutex_);
  const auto found = frames_.find(hash);
  if (found == frames_.end()) return make_error(ErrorCode::kOther, "the delta of a source piece is missing");
  const auto [segment, range] = found->second;
  lock.unlock();
  Bytes frame(range.size_bytes);
  RANKCAST_RETURN_IF_ERROR(file_->read_at(range.offset, frame));
  Result<Bytes> delta = decode_frame(std::move(frame), std::nullopt);
  RANKCAST_RETURN_IF_ERROR(delta);
  return SpooledPiece{segment, std::move(*delta)};
}

}  // namespace rankcast
