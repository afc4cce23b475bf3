#include "origin/reported_copy_verifier.hpp"

#include <spdlog/spdlog.h>

#include "origin/executor_queues.hpp"

namespace rankcast {

TimePoint ReportedCopyVerifier::poll(TimePoint now) {
  for (; !pending_manifests_.empty();
       pending_manifests_.pop_front(), step_count_ = get_step_count() + 1, verifier_.reset()) {
    const std::shared_ptr<const Manifest>& manifest = pending_manifests_.front();
    if (!verifier_) {
      spdlog::info("verifying the files of {} for a recovery", manifest->name);
      verifier_ = std::make_unique<CopyVerifier>(*store_, *executor_, kScrubQueue, manifest,
                                                 manifest->get_generations());
    }
    if (const auto& damage = verifier_->get_damage()) {
      spdlog::warn("the files of {} are incomplete: {}", manifest->name, damage->error.message);
      continue;
    }
    const TimePoint deadline = verifier_->poll(now);
    if (!verifier_->is_verified()) return deadline;
    verified_references_.insert(get_reference(*manifest));
  }
  return kNoDeadline;
}

}  // namespace rankcast
