// Verifies content files for which only a router has the manifest. The backup of a running origin can have
// such files from any moment of their upload.
#pragma once

#include <deque>

#include "origin/copy_verifier.hpp"

namespace rankcast {

class ReportedCopyVerifier {
 public:
  ReportedCopyVerifier(const Store& store, Executor& executor) : store_(&store), executor_(&executor) {}

  void add_manifest(std::shared_ptr<const Manifest> manifest) {
    pending_manifests_.push_back(std::move(manifest));
  }

  /// Returns the next deadline.
  TimePoint poll(TimePoint now);

  [[nodiscard]] bool is_idle() const { return pending_manifests_.empty(); }
  [[nodiscard]] bool is_verified(const Manifest& manifest) const {
    return verified_references_.contains(get_reference(manifest));
  }

 private:
  const Store* store_;
  Executor* executor_;
  std::deque<std::shared_ptr<const Manifest>> pending_manifests_;
  std::unique_ptr<CopyVerifier> verifier_;  ///< Of the first pending manifest.
  std::set<ContentReference> verified_references_;
};

}  // namespace rankcast
