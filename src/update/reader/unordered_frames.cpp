#include "update/reader/unordered_frames.hpp"

#include <algorithm>

namespace rankcast {

UnorderedFrames::UnorderedFrames(std::vector<Use> uses) : uses_(std::move(uses)) {
  std::ranges::sort(uses_);
  for (const Use& use : uses_) ++missing_counts_[use.frame_index];
}

GenerationSet UnorderedFrames::list_generations() const {
  GenerationSet generations;
  for (const Use& use : uses_) generations.add_range({use.generation_index, use.generation_index + 1});
  return generations;
}

std::vector<size_t> UnorderedFrames::take_complete_frames(GenerationIndex index) {
  std::vector<size_t> frame_indexes;
  for (const Use& use : std::ranges::equal_range(uses_, index, {}, &Use::generation_index)) {
    if (--missing_counts_.at(use.frame_index) == 0) frame_indexes.push_back(use.frame_index);
  }
  return frame_indexes;
}

}  // namespace rankcast
