#include "tree/chunk.hpp"

#include "tree/frame.hpp"

namespace rankcast {
namespace {

// These values are part of the format: a client finds only the chunks that it cuts as the publisher did.
constexpr size_t kMinChunkBytes = 4096;
constexpr size_t kNormalChunkBytes = 12288;
constexpr size_t kMaxChunkBytes = 65536;
constexpr uint64_t kStrictMask = ~uint64_t{0} << (64 - 16);
constexpr uint64_t kRelaxedMask = ~uint64_t{0} << (64 - 12);

size_t find_chunk_end(ByteSpan bytes) {
  uint64_t hash = 0;
  size_t offset = kMinChunkBytes;
  for (const auto& [end, mask] : {std::pair(std::min(kNormalChunkBytes, bytes.size()), kStrictMask),
                                  std::pair(std::min(kMaxChunkBytes, bytes.size()), kRelaxedMask)}) {
    while (offset < end) {
      hash = (hash << 1) + kGearTable[bytes[offset++]];
      if ((hash & mask) == 0) return offset;
    }
  }
  return std::min(kMaxChunkBytes, bytes.size());
}

}  // namespace

Result<> Chunker::add_bytes(ByteSpan bytes) {
  buffer_.insert(buffer_.end(), bytes.begin(), bytes.end());
  return cut_chunks(kMaxChunkBytes);
}

Result<> Chunker::cut_chunks(size_t min_buffered_bytes) {
  ByteSpan bytes = buffer_;
  while (bytes.size() >= min_buffered_bytes) {
    const size_t size_bytes = find_chunk_end(bytes);
    RANKCAST_RETURN_IF_ERROR(handle_chunk_(bytes.first(size_bytes)));
    bytes = bytes.subspan(size_bytes);
  }
  buffer_.erase(buffer_.begin(), buffer_.end() - bytes.size());
  return {};
}

Bytes encode_chunk_page(std::span<const Chunk> chunks) {
  Bytes bytes;
  ByteWriter writer(bytes);
  for (const Chunk& chunk : chunks) {
    writer.write_integer(static_cast<uint16_t>(chunk.range.size_bytes - 1));
    writer.write_bytes(chunk.hash);
  }
  return bytes;
}

Result<std::vector<Chunk>> parse_chunk_page(ByteSpan bytes, ByteRange range) {
  ByteReader reader(bytes);
  std::vector<Chunk> chunks;
  uint64_t offset = range.offset;
  while (reader.get_remaining_size() > 0) {
    chunks.push_back({{offset, reader.read_integer<uint16_t>() + 1U}, reader.read_array<kShortHashBytes>()});
    offset = chunks.back().range.get_end();
  }
  if (offset != range.get_end()) reader.set_invalid();
  return accept_tree_part(reader, std::move(chunks), "chunk page");
}

}  // namespace rankcast
