// Hands a long encoding to its consumer in blocks. The tables of a large tree have tens of megabytes.
#pragma once

#include <functional>

#include "base/serialization.hpp"

namespace rankcast {

using BlockHandler = std::function<void(ByteSpan)>;

class BlockWriter {
 public:
  explicit BlockWriter(BlockHandler handle_block) : handle_block_(std::move(handle_block)) {}

  /// Returns the writer for the next fields.
  ByteWriter get_writer() {
    if (block_.size() >= kBlockBytes) flush_block();
    return ByteWriter(block_);
  }

  void flush_block() {
    handle_block_(block_);
    block_.clear();
  }

 private:
  static constexpr size_t kBlockBytes = 65536;

  BlockHandler handle_block_;
  Bytes block_;
};

}  // namespace rankcast
