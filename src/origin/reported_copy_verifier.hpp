// Finds the damaged generations of the contents on which a recovery depends. The backup of a running origin
// can have a content's files from any moment of their upload.
#pragma once

#include <deque>

#include "origin/copy_verifier.hpp"

namespace rankcast {

class ReportedCopyVerifier {
 public:
  ReportedCopyVerifier(const Store& store, Executor& executor) : store_(&store), executor_(&executor) {}

  /// Returns the first kMaxDamagedRangeCount ranges of damaged generations. The first call for a name and
  /// content starts the verification, and the result is nullptr until that has ended.
  const GenerationSet* find_damage(const Manifest& manifest);

  /// Returns the next deadline.
  TimePoint poll(TimePoint now);

  [[nodiscard]] bool is_idle() const { return pending_manifests_.empty(); }

  /// Rises with each batch of generations.
  [[nodiscard]] uint64_t get_step_count() const { return step_count_; }

 private:
  const Store* store_;
  Executor* executor_;
  std::deque<std::shared_ptr<const Manifest>> pending_manifests_;
  std::map<ContentReference, std::optional<GenerationSet>> results_;

  /// These three concern the first pending manifest.
  std::unique_ptr<CopyVerifier> verifier_;
  GenerationSet damaged_generations_;
  GenerationIndex next_index_ = 0;
  uint64_t step_count_ = 0;
};

}  // namespace rankcast
