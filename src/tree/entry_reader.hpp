// Reads the files of a tree. It keeps the last one open, and belongs to one thread.
#pragma once

#include <functional>

#include "tree/file_table.hpp"

namespace rankcast {

using EntryOpener = std::function<Result<std::shared_ptr<File>>(const TreeEntry&)>;

class EntryReader {
 public:
  explicit EntryReader(EntryOpener open_entry) : open_entry_(std::move(open_entry)) {}

  /// Both fail unless they can fill `destination`.
  Result<> read_entry(const TreeEntry& entry, uint64_t file_offset, MutableByteSpan destination);
  Result<> read_stream(const FileTable& table, uint64_t stream_offset, MutableByteSpan destination);

  /// The result is valid until the next call.
  Result<ByteSpan> read_range(const TreeEntry& entry, ByteRange file_range);

 private:
  EntryOpener open_entry_;
  const TreeEntry* entry_ = nullptr;
  std::shared_ptr<File> file_;
  Bytes buffer_;
};

tl::unexpected<Error> make_entry_change_error(std::string_view path);

}  // namespace rankcast
