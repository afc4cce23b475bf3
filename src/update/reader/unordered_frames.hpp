// Tracks which frames of one content have received all of their generations, which arrive in any order.
#pragma once

#include <unordered_map>

#include "content/generation_set.hpp"

namespace rankcast {

class UnorderedFrames {
 public:
  /// The frame waits for the generation. Frames may share generations.
  struct Use {
    GenerationIndex generation_index = 0;
    uint32_t frame_index = 0;
    auto operator<=>(const Use&) const = default;
  };

  explicit UnorderedFrames(std::vector<Use> uses);

  [[nodiscard]] GenerationSet list_generations() const;

  /// Call it once for each generation. Returns the frames that have waited only for this one.
  std::vector<size_t> take_complete_frames(GenerationIndex index);

 private:
  std::vector<Use> uses_;                                ///< Sorted.
  std::unordered_map<uint32_t, size_t> missing_counts_;  ///< Of generations, by frame.
};

}  // namespace rankcast
