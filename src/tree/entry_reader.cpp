#include "tree/entry_reader.hpp"

namespace rankcast {

Result<> EntryReader::read_entry(const TreeEntry& entry, uint64_t file_offset, MutableByteSpan destination) {
  if (&entry != entry_) {
    auto file = open_entry_(entry);
    RANKCAST_RETURN_IF_ERROR(file);
    entry_ = &entry;
    file_ = std::move(*file);
  }
  const Result<size_t> size_bytes = file_->read_at(file_offset, destination);
  RANKCAST_RETURN_IF_ERROR(size_bytes);
  if (*size_bytes != destination.size()) return make_entry_change_error(entry.get_path());
  return {};
}

Result<> EntryReader::read_stream(const FileTable& table, uint64_t stream_offset,
                                  MutableByteSpan destination) {
  while (!destination.empty()) {
    const TreeEntry& entry = table.get_piece_entry(table.find_piece(stream_offset));
    const size_t size_bytes = intersect_ranges(entry.range, {stream_offset, destination.size()}).size_bytes;
    RANKCAST_RETURN_IF_ERROR(
        read_entry(entry, stream_offset - entry.range.offset, destination.first(size_bytes)));
    stream_offset += size_bytes;
    destination = destination.subspan(size_bytes);
  }
  return {};
}

Result<ByteSpan> EntryReader::read_range(const TreeEntry& entry, ByteRange file_range) {
  buffer_.resize(std::max<size_t>(buffer_.size(), file_range.size_bytes));
  const MutableByteSpan bytes = MutableByteSpan(buffer_).first(file_range.size_bytes);
  return read_entry(entry, file_range.offset, bytes).map([&] { return ByteSpan(bytes); });
}

tl::unexpected<Error> make_entry_change_error(std::string_view path) {
  return make_error(ErrorCode::kIo, "{} changed while it was being read", path);
}

}  // namespace rankcast
