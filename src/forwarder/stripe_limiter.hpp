// Answers with copies of single stripes while more faces wait than the cache holds generations. A slow client
// then pins only the stripes that it receives next. See
// journal/bugs/transfers/small-cache-collapses-under-crowd.md.
#pragma once

#include "tables/admission_queue.hpp"

namespace rankcast {

class StripeLimiter {
 public:
  /// All references outlive the limiter.
  StripeLimiter(const Pit& pit, const AdmissionQueue& admission, MemoryBudget& budget)
      : pit_(&pit), admission_(&admission), budget_(&budget) {}

  /// Returns whether misses wait for memory, and whole generations for all of their faces would not fit.
  [[nodiscard]] bool is_active() const;

  /// Call it for each verified generation, after `entry` has released its memory. Returns the source for the
  /// only demand of `entry`, or nullptr if `generation` itself is. The result is charged even beyond the
  /// capacity, so the caller then evicts.
  std::shared_ptr<const SliceSource> copy_stripes(TimePoint now, const PitEntry& entry,
                                                  const Generation& generation);

  /// Returns how many answers have omitted a requested stripe.
  [[nodiscard]] uint64_t get_truncated_count() const { return truncated_count_; }

 private:
  [[nodiscard]] size_t get_max_stripe_count(TimePoint now) const;

  const Pit* pit_;
  const AdmissionQueue* admission_;
  MemoryBudget* budget_;
  TimePoint turnover_time_;  ///< Is in the future while generations arrive faster than truncation permits.
  uint64_t truncated_count_ = 0;
};

}  // namespace rankcast
