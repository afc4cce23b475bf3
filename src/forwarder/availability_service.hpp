// Tells consoles which generations they can get without further upstream traffic, while the cache or the
// uplink is scarce (journal/request-order.md).
#pragma once

#include <deque>

#include "consumer/availability_message.hpp"
#include "consumer/consumer.hpp"
#include "forwarder/router_context.hpp"

namespace rankcast {

class AvailabilityService {
 public:
  AvailabilityService(const Pit& pit, const RouterContext& context, const Consumer& consumer)
      : pit_(&pit), context_(&context), consumer_(&consumer) {}

  /// Call it for each new PIT entry.
  void record_miss(TimePoint now, const GenerationKey& key, const PitEntry& entry);

  /// Call it before the demands of `entry` are answered from a source with `ranks`.
  void record_arrival(TimePoint now, const GenerationKey& key, const PitEntry& entry,
                      const StripeCounts& ranks);

  /// Also for an answer from a cached partial result, which is how a console that lags shares the uplink.
  void record_answer(const Demand& demand);

  /// Returns nullopt if `request` needs no answer.
  std::optional<Bytes> answer_request(TimePoint now, ByteSpan request);

 private:
  /// A content with recent misses.
  struct Content {
    uint64_t size_bytes = 0;
    TimePoint miss_time;
    bool has_distant_reader = false;  ///< It has needed an uncached generation far from the other misses.
    TimePoint backlog_end_time;       ///< The uplink counts as saturated until then.
    std::deque<GenerationIndex> missed_indexes;

    // Of the arrivals over a saturated uplink since the last evaluation.
    bool is_measuring = false;
    size_t fetched_slice_count = 0;
    size_t offered_slice_count = 0;  ///< Each slice once for every console that was waiting.
    size_t used_slice_count = 0;
    size_t divergence_score = 0;  ///< Of the consecutive evaluations in which the consoles used too little.

    // For all queries until `answer_expiry_time`.
    AvailabilityMessage answer;
    GenerationSet cached;
    TimePoint answer_expiry_time;

    /// Returns whether the consoles wait for different generations or shares, so that each gets only a part
    /// of the uplink. That stays true until they have finished.
    [[nodiscard]] bool has_divergent_readers() const;

    void evaluate_use(size_t console_count);

    /// Returns the median of the recent misses, which a reader that has just begun does not move.
    [[nodiscard]] GenerationIndex get_position() const;
  };

  [[nodiscard]] bool is_cache_scarce() const;

  /// Returns whether the answer to `query` has the sets.
  bool evaluate_query(TimePoint now, const AvailabilityMessage& query, Content& content);
  [[nodiscard]] AvailabilityMessage make_answer(const ContentId& content_id, const Content& content) const;
  [[nodiscard]] std::optional<Bytes> propose_position(const GenerationKey& start,
                                                      const Content& content) const;

  const Pit* pit_;
  const RouterContext* context_;
  const Consumer* consumer_;
  std::map<ContentId, Content> contents_;
};

}  // namespace rankcast
