#include "base/file_system.hpp"

#include <algorithm>

namespace rankcast {

Result<> File::erase_range(uint64_t offset, size_t size_bytes) {
  Bytes bytes(size_bytes);
  const Result<size_t> read_bytes = read_at(offset, bytes);
  RANKCAST_RETURN_IF_ERROR(read_bytes);
  if (std::ranges::all_of(bytes, [](uint8_t byte) { return byte == 0; })) return {};
  return write_at(offset, Bytes(*read_bytes));
}

}  // namespace rankcast
