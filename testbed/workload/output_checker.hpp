// Compares what a hash_sink client delivers with the source, independently of the client's own verification.
#pragma once

#include <algorithm>

#include "base/geometry.hpp"
#include "testbed/scenario/scenario.hpp"

namespace rankcast::testbed {

class OutputChecker {
 public:
  explicit OutputChecker(const ContentObject& object)
      : object_(&object), is_delivered_((object.size_bytes + kGenerationBytes - 1) / kGenerationBytes) {}

  /// Returns whether `bytes` are exactly the generation's bytes.
  bool check_generation(size_t index, ByteSpan bytes) {
    return check_generation_size(index, bytes.size()) &&
           matches_object_bytes(*object_, index * kGenerationBytes, bytes);
  }

  /// The same for a generation whose payload bytes are omitted.
  bool check_generation_size(size_t index, size_t size_bytes) {
    if (index >= is_delivered_.size()) return false;
    is_delivered_[index] = true;
    return size_bytes == std::min(kGenerationBytes, object_->size_bytes - (index * kGenerationBytes));
  }

  [[nodiscard]] bool is_complete() const { return std::ranges::count(is_delivered_, false) == 0; }

 private:
  const ContentObject* object_;
  std::vector<bool> is_delivered_;
};

}  // namespace rankcast::testbed
