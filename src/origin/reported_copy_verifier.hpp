// Verifies content files that no record of the store marks as complete. The backup of a running origin can
// have such files from any moment of their upload.
#pragma once

#include <deque>

#include "origin/copy_verifier.hpp"

namespace rankcast {

class ReportedCopyVerifier {
 public:
  ReportedCopyVerifier(const Store& store, Executor& executor) : store_(&store), executor_(&executor) {}

  /// Verifies each name and content once.
  void add_manifest(const std::shared_ptr<const Manifest>& manifest) {
    if (added_references_.insert(get_reference(*manifest)).second) pending_manifests_.push_back(manifest);
  }

  /// Returns the next deadline.
  TimePoint poll(TimePoint now);

  [[nodiscard]] bool is_idle() const { return pending_manifests_.empty(); }

  /// Rises with each verified generation.
  [[nodiscard]] uint64_t get_step_count() const {
    return step_count_ + (verifier_ ? verifier_->get_next_index() : 0);
  }
  [[nodiscard]] bool is_verified(const Manifest& manifest) const {
    return verified_references_.contains(get_reference(manifest));
  }

 private:
  const Store* store_;
  Executor* executor_;
  std::deque<std::shared_ptr<const Manifest>> pending_manifests_;
  std::unique_ptr<CopyVerifier> verifier_;  ///< Of the first pending manifest.
  std::set<ContentReference> added_references_;
  std::set<ContentReference> verified_references_;
  uint64_t step_count_ = 0;  ///< Of the finished manifests.
};

}  // namespace rankcast
