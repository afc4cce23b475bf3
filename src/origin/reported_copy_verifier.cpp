#include "origin/reported_copy_verifier.hpp"

#include <spdlog/spdlog.h>

#include "origin/executor_queues.hpp"
#include "origin_protocol/recovery_messages.hpp"

namespace rankcast {

const GenerationSet* ReportedCopyVerifier::find_damage(const Manifest& manifest) {
  const auto [result, is_new] = results_.try_emplace(get_reference(manifest));
  if (is_new) {
    spdlog::info("verifying the files of {} for a recovery", manifest.name);
    pending_manifests_.push_back(std::make_shared<const Manifest>(manifest));
  }
  const std::optional<GenerationSet>& damage = result->second;
  return damage ? &*damage : nullptr;
}

TimePoint ReportedCopyVerifier::poll(TimePoint now) {
  while (!pending_manifests_.empty()) {
    const std::shared_ptr<const Manifest> manifest = pending_manifests_.front();
    if (verifier_ && verifier_->get_next_index() > next_index_) {
      next_index_ = verifier_->get_next_index();
      ++step_count_;
    }
    if (const std::optional<CopyVerifier::Damage> damage =
            verifier_ ? verifier_->get_damage() : std::nullopt) {
      if (damaged_generations_.is_empty())
        spdlog::warn("the files of {} are incomplete: {}", manifest->name, damage->error.message);
      next_index_ = damage->index + 1;
      damaged_generations_.add_range({damage->index, next_index_});
      ++step_count_;
      verifier_.reset();
    }
    if (damaged_generations_.get_ranges().size() < kMaxDamagedRangeCount) {
      if (!verifier_) {
        verifier_ =
            std::make_unique<CopyVerifier>(*store_, *executor_, kScrubQueue, manifest,
                                           manifest->get_generations().subtract_set({{0, next_index_}}));
      }
      const TimePoint deadline = verifier_->poll(now);
      if (!verifier_->is_verified()) return deadline;
    }
    results_[get_reference(*manifest)] = std::exchange(damaged_generations_, {});
    pending_manifests_.pop_front();
    verifier_.reset();
    next_index_ = 0;
  }
  return kNoDeadline;
}

}  // namespace rankcast
