// The records that the parts of the consumer share.
#pragma once

#include <deque>
#include <map>

#include "coding/error_locator.hpp"
#include "consumer/forwarding_context.hpp"
#include "consumer/quarantine.hpp"
#include "content/generation_set.hpp"
#include "content/manifest.hpp"
#include "face/face_options.hpp"

namespace rankcast {

/// Random combinations are dependent in about 3% of generations. More non-innovative slices than this in one
/// generation come from a source that lacks the rank.
inline constexpr uint32_t kMaxChanceDependencies = 2;

/// Pacing and loss bursts explain gaps between slices up to this length.
inline constexpr Duration kMaxSliceGap = 100ms;

/// A request is overdue once its hop's slices, at this fraction of its estimated rate, leave too much of its
/// time unexplained. The estimate of a link that has started to pass only a few packets stays high.
inline constexpr int kMaxRateEstimateError = 4;
inline constexpr Duration kOverdueMargin = 400ms;

/// Covers a lost Interest and scheduling delays at both ends.
inline constexpr Duration kWindowMargin = 40ms;

/// Covers the rounds of repairs under heavy loss.
inline constexpr int kOverdueRoundTrips = 8;

/// The round of an expedited generation is its stall time, which is lower.
inline constexpr uint64_t kFirstOrdinaryRound = uint64_t{INT64_MAX} + 1;

/// Returns whether a Nack with this reason applies to all generations of the content.
constexpr bool covers_content(NackReason reason) {
  return reason == NackReason::kNoRoute || reason == NackReason::kNotCloser ||
         reason == NackReason::kOverloaded;
}

/// Suspends detours through a neighbor that rejects them, for an exponentially growing time.
struct DetourBackoff {
  Duration duration{};
  TimePoint end_time;

  void record_rejection(TimePoint now) {
    if (now < end_time) return;
    duration = std::clamp<Duration>(2 * duration, 50ms, 4s);
    end_time = now + duration;
  }
};

/// A neighbor sends urgent slices ahead of the others on the same face.
enum class RequestPriority : uint8_t { kNormal, kUrgent };

/// A face on which the consumer requests slices.
struct NextHop {
  FaceId face_id{};
  bool is_up = false;
  NodeId node_id{};
  LinkEstimate link;
  Duration smoothed_rtt{};
  Duration min_rtt{};

  TimePoint last_slice_time;
  TimePoint last_innovative_slice_time = TimePoint::min();
  uint64_t innovative_slice_count = 0;
  uint64_t dependent_slice_count = 0;
  size_t request_count = 0;

  /// A console's overloaded router has accepted this many requests. It grows by one with each that completes.
  std::optional<size_t> max_request_count;
  size_t outstanding_slices = 0;
  size_t urgent_slices = 0;     ///< The part of `outstanding_slices` that the neighbor sends first.
  size_t expedited_slices = 0;  ///< The part of `outstanding_slices` that has a window of its own.
  size_t window_slices = 0;     ///< New generations start while `outstanding_slices` is below it.
  Duration mean_wait{};         ///< How long requests have recently waited for the neighbor's upstream.
  Duration oldest_wait{};       ///< The longest get_delay() of its requests.
  Duration answer_delay{};      ///< The same, without the requests that wait for its upstream.
  Duration upstream_delay{};    ///< The same, for only those requests.
  size_t waiting_count = 0;     ///< Its requests that wait for the neighbor's upstream.
  double split_credit = 0;      ///< Rounding remainder of its shares of generations, in pieces.

  /// An overdue request has left it, and none has completed in time since. It gets one request at a time.
  bool is_impaired = false;

  std::optional<NackReason> last_nack_reason;
  DetourBackoff detour_backoff;
  Quarantine quarantine;

  [[nodiscard]] double get_rate_pps() const { return std::max(link.delivery_rate_pps, 1.0); }
  [[nodiscard]] bool has_open_window() const { return outstanding_slices < window_slices; }
  [[nodiscard]] bool is_quarantined(TimePoint now) const { return quarantine.is_active(now); }
  [[nodiscard]] bool is_rejecting_content() const {
    return last_nack_reason && covers_content(*last_nack_reason);
  }
  [[nodiscard]] bool is_lossy() const { return link.loss_rate > kNegligibleLossRate; }

  [[nodiscard]] uint64_t get_slice_count() const { return innovative_slice_count + dependent_slice_count; }

  /// Returns the time that a neighbor with a working link may need for any reply.
  [[nodiscard]] Duration get_reply_timeout() const {
    return kOverdueMargin + (kOverdueRoundTrips * smoothed_rtt);
  }

  [[nodiscard]] Duration get_upstream_wait() const { return std::max(mean_wait, oldest_wait); }

  /// Returns the time from an Interest to its first slice, if nothing else is queued.
  [[nodiscard]] Duration get_latency() const { return smoothed_rtt + get_upstream_wait(); }
  [[nodiscard]] Duration get_transfer_time(size_t slice_count) const {
    return from_seconds(static_cast<double>(slice_count) / get_rate_pps());
  }

  /// Returns the time from an Interest to its first slice, which needs `latency` and follows the outstanding
  /// requests of at least its priority. Every choice between hops compares this estimate.
  [[nodiscard]] Duration estimate_start_time(RequestPriority priority, Duration latency) const {
    return std::max(latency, get_transfer_time(priority == RequestPriority::kUrgent ? urgent_slices
                                                                                    : outstanding_slices));
  }

  /// Returns the time for the slices that wait only for the link to the hop.
  [[nodiscard]] Duration estimate_link_backlog() const {
    const size_t waiting_slices = waiting_count * kGenerationSize * kStripeCount;
    return get_transfer_time(outstanding_slices - std::min(outstanding_slices, waiting_slices));
  }

  /// Returns whether the link carries less than it could, and the window has room.
  [[nodiscard]] bool has_idle_link() const {
    return has_open_window() && estimate_link_backlog() < (smoothed_rtt * 3 / 2) + kWindowMargin;
  }

  /// For a new generation.
  [[nodiscard]] Duration estimate_start_time() const {
    return estimate_start_time(RequestPriority::kNormal, get_latency());
  }
};

using HopList = std::vector<NextHop*>;
using HopSpan = std::span<NextHop* const>;

/// The faces that are not asked again until the retry delays of their Nacks have passed.
class RejectionList {
 public:
  struct Rejection {
    Nack nack;
    TimePoint end_time;
  };

  void add_rejection(TimePoint now, FaceId face_id, const Nack& nack) {
    std::erase_if(rejections_, [now](const auto& entry) { return entry.second.end_time <= now; });
    rejections_[face_id] = {nack, now + std::max<Duration>(nack.retry_delay, 10ms)};
  }

  [[nodiscard]] const Rejection* find_rejection(TimePoint now, FaceId face_id) const {
    const auto entry = rejections_.find(face_id);
    return entry != rejections_.end() && now < entry->second.end_time ? &entry->second : nullptr;
  }

 private:
  std::map<FaceId, Rejection> rejections_;
};

/// One try at decoding a generation.
struct DecodeAttempt {
  struct Source {
    FaceId face_id{};
    bool is_verified = false;
    bool operator==(const Source&) const = default;
  };

  DecodeAttempt(size_t size_bytes, PayloadMode mode) : decoder(size_bytes, mode) {}

  [[nodiscard]] StripeCounts get_ranks() const {
    return locator ? locator->get_ranks() : decoder.get_ranks();
  }

  /// Removes the slices that the face has sent. The attempt must be below full rank, without a locator.
  void remove_slices(FaceId face_id) {
    for (auto tag = static_cast<uint16_t>(sources.size()); tag-- > 0;) {
      if (sources[tag].face_id != face_id) continue;
      decoder.remove_source(tag);
      sources.erase(sources.begin() + tag);
    }
  }

  Decoder decoder;
  std::unique_ptr<ErrorLocator> locator;      ///< If set, `decoder` has failed, and slices go here instead.
  std::vector<Source> sources;                ///< Indexed by the decoder's source tags.
  std::shared_ptr<const Generation> decoded;  ///< Set at full rank, before verification.
  std::optional<Digest> hash;                 ///< Of `decoded`, until its verification.
  TimePoint mismatch_time;
};

struct ContentFetch;

struct GenerationFetch {
  enum class Stage : uint8_t {
    kPending,  ///< Waits in its content's queue.
    kActive,
    kPartial,  ///< Has delivered a partial result.
    kSuspended,
  };

  ContentFetch* content = nullptr;
  GenerationKey key;
  Stage stage = Stage::kPending;
  std::multimap<uint64_t, GenerationFetch*>::iterator pending_position;
  uint64_t round = 0;                  ///< Its key in the queue, which it keeps if it returns there.
  TimePoint stall_time = kNoDeadline;  ///< Orders the expedited fetches of all contents.
  StripeCounts full_ranks{};
  StripeCounts target_ranks{};
  StripeCounts outstanding_counts{};
  std::vector<uint64_t> request_tags;
  std::unique_ptr<DecodeAttempt> attempt;

  // The fetch exists while one of these needs it.
  bool is_requested = false;
  bool is_in_range = false;
  std::vector<GenerationFetch*> dependents;  ///< The generations whose hashes this page holds.

  bool has_latency_bound_demand = false;
  bool is_expedited = false;
  bool is_queued_for_update = false;
  bool has_sent_interest = false;
  TimePoint last_interest_time;
  uint32_t non_innovative_count = 0;
  uint32_t move_count = 0;
  std::optional<FaceId> moved_from;     ///< The face that the next assignment avoids.
  std::optional<FaceId> move_target;    ///< A move has found room there for the next assignment.
  std::optional<FaceId> impaired_face;  ///< It has had the generation, and has not delivered it.
  RejectionList rejections;

  std::shared_ptr<const Generation> cached_page;  ///< Set if this hash page is already verified.
  GenerationFetch* page_fetch = nullptr;          ///< Set while `expected_hash` waits for its page.
  size_t page_slot_index = 0;
  std::optional<Digest> expected_hash;
  uint32_t failure_count = 0;  ///< After a failed verification, one face at a time supplies all slices.
  TimePoint retry_time;
  std::unique_ptr<DecodeAttempt> failed_attempt;

  /// Also finds a rejection of the whole content.
  [[nodiscard]] const RejectionList::Rejection* find_rejection(TimePoint now, FaceId face_id) const;

  [[nodiscard]] bool has_outstanding_demand() const { return outstanding_counts != StripeCounts{}; }
  [[nodiscard]] bool is_in_progress() const {
    return stage == Stage::kActive || (stage == Stage::kPending && has_sent_interest);
  }

  [[nodiscard]] StripeCounts get_ranks() const { return attempt ? attempt->get_ranks() : StripeCounts{}; }

  /// Returns whether the hop has shown that it holds the whole generation.
  [[nodiscard]] bool is_held_by(const NextHop& hop) const {
    return attempt && std::ranges::count(attempt->sources, DecodeAttempt::Source{hop.face_id, true}) > 0;
  }

  /// Returns whether the hop would send the generation without a wait.
  [[nodiscard]] bool is_ready_at(const NextHop& hop) const {
    return is_held_by(hop) && impaired_face != hop.face_id;
  }

  /// Returns the time from an Interest to its first slice. A hop that has supplied slices of this generation
  /// does not wait for its upstream again.
  [[nodiscard]] Duration estimate_latency(const NextHop& hop) const {
    const bool has_supplied =
        attempt && std::ranges::count(attempt->sources, hop.face_id, &DecodeAttempt::Source::face_id) > 0;
    return has_supplied && impaired_face != hop.face_id ? hop.smoothed_rtt : hop.get_latency();
  }

  /// Returns the slices that are neither received nor requested.
  [[nodiscard]] StripeCounts get_unassigned_counts() const {
    StripeCounts counts = get_ranks();
    for (size_t stripe = 0; stripe < kStripeCount; ++stripe) {
      counts[stripe] = static_cast<uint8_t>(
          std::max(0, target_ranks[stripe] - counts[stripe] - outstanding_counts[stripe]));
    }
    return counts;
  }
};

/// Returns the lowest member that is at least `index`, or else the lowest of all. The set must not be empty.
inline GenerationIndex find_cyclic_member(const GenerationSet& generations, GenerationIndex index) {
  return generations.find_next_member(index).value_or(generations.get_ranges().front().begin);
}

/// What one neighbor has said about a content.
struct ContentSource {
  /// Set while the hop is scarce: any other generation costs it upstream traffic that it cannot spare.
  std::optional<GenerationSet> available;
  GenerationSet cached;            ///< The part of `available` that it does not wait for.
  GenerationSet upstream;          ///< What its own scarce parents have.
  GenerationIndex miss_index = 0;  ///< Follows its latest miss, for any console.
  Duration upstream_latency{};
  double upstream_rate_pps = 0;
  bool is_cache_scarce = false;
  TimePoint next_query_time;  ///< kNoDeadline while a query has no answer.

  /// Follows the generation that was last requested from the hop while any hop was scarce.
  std::optional<GenerationIndex> cursor;

  // The hop's innovative slices at `count_time`.
  double recent_slice_count = 0;  ///< It decays exponentially.
  uint64_t total_slice_count = 0;
  TimePoint count_time;
};

struct ContentFetch {
  explicit ContentFetch(const std::shared_ptr<const Manifest>& content_manifest)
      : manifest(content_manifest), layout(content_manifest->size_bytes) {}

  [[nodiscard]] bool is_small() const { return manifest->size_bytes <= 4 * kGenerationBytes; }
  [[nodiscard]] bool has_startable_generation() const {
    return !pending.empty() || (has_ranges() && !is_paused);
  }
  [[nodiscard]] bool has_ranges() const { return !ranges.empty() || !unordered_generations.is_empty(); }

  void add_range_bytes(uint64_t size_bytes) {
    range_bytes = std::min(manifest->size_bytes, range_bytes + size_bytes);
  }

  [[nodiscard]] bool has_scarce_source() const {
    return std::ranges::any_of(sources, [](const auto& item) { return item.second.available.has_value(); });
  }

  /// Returns nullptr unless the hop is scarce.
  [[nodiscard]] const GenerationSet* find_available_set(FaceId face_id) const {
    const auto source = sources.find(face_id);
    return source != sources.end() && source->second.available ? &*source->second.available : nullptr;
  }

  /// Returns the number of generations of the ranges that have not started.
  [[nodiscard]] size_t count_range_generations() const {
    size_t generation_count = 0;
    for (const auto& [begin, end] : ranges) generation_count += end - begin;
    for (const auto& [begin, end] : unordered_generations.get_ranges()) generation_count += end - begin;
    return generation_count;
  }
  [[nodiscard]] size_t count_unstarted_slices() const {
    return count_range_generations() * sum_counts(get_full_ranks(layout.get_generation_size(0)));
  }

  std::shared_ptr<const Manifest> manifest;
  ContentLayout layout;
  std::optional<Route> route;
  RejectionList rejections;
  std::map<GenerationIndex, GenerationFetch> generations;
  std::multimap<uint64_t, GenerationFetch*> pending;  ///< By round, then in the order of their requests.
  uint64_t current_round = kFirstOrdinaryRound;       ///< The latest that has started.
  std::deque<GenerationRange> ranges;                 ///< The short ones, which start first and in order.
  GenerationSet unordered_generations;                ///< Of the long ranges.
  GenerationIndex cursor = 0;                         ///< Follows the last of all ranges that has started.
  std::map<FaceId, ContentSource> sources;
  size_t active_count = 0;
  uint64_t range_bytes = 0;          ///< Of all ranges so far.
  double expected_waste_slices = 0;  ///< Of the duplicate requests so far.
  double virtual_time = 0;           ///< The slices that it has started, each divided by its weight.
  bool is_paused = false;
};

inline const RejectionList::Rejection* GenerationFetch::find_rejection(TimePoint now, FaceId face_id) const {
  const auto* rejection = rejections.find_rejection(now, face_id);
  return rejection != nullptr ? rejection : content->rejections.find_rejection(now, face_id);
}

enum class RequestKind : uint8_t {
  kDemand,

  /// Asks for one slice beyond the demand, which keeps the generation in the queues of a neighbor.
  kReservation,
};

/// One Interest that has not ended.
struct OutstandingRequest {
  enum class State : uint8_t { kSent, kWaiting, kAnswered };

  GenerationFetch* fetch = nullptr;
  NextHop* hop = nullptr;
  RequestId request_id{};
  StripeCounts remaining_counts{};
  size_t remaining_total = 0;
  TimePoint send_time;
  TimePoint answer_time;
  TimePoint ready_time;            ///< Since when it has not waited for the neighbor's upstream.
  uint64_t ready_slice_count = 0;  ///< Of the hop, at `ready_time`.
  double initial_rate_pps = 0;     ///< Of the hop, at `send_time`.
  State state = State::kSent;
  bool is_urgent = false;
  bool is_expedited = false;
  bool verified_only = false;
  WaitLevel level;

  RequestKind kind = RequestKind::kDemand;
  bool is_cancelled = false;  ///< The neighbor has not confirmed the Cancel yet.
  TimePoint cancel_time;

  /// Returns how long the request has been held up by something other than the link's rate: by the neighbor's
  /// upstream, or by a path that passes Control packets but no Data, such as one with too small an MTU.
  [[nodiscard]] Duration get_delay(TimePoint now) const {
    if (state == State::kWaiting) return get_wait(now);
    const TimePoint progress_time =
        std::max({send_time + hop->smoothed_rtt, answer_time, hop->last_slice_time});
    return std::max(get_overdue_time(now), now - progress_time - kMaxSliceGap);
  }

  /// Returns the time that the hop's slices do not explain, or 0 unless the request is overdue.
  [[nodiscard]] Duration get_overdue_time(TimePoint now) const {
    if (state == State::kWaiting) return {};
    const Duration unexplained_time =
        now - ready_time -
        (kMaxRateEstimateError * hop->get_transfer_time(hop->get_slice_count() - ready_slice_count));
    return unexplained_time > hop->get_reply_timeout() ? unexplained_time : Duration{};
  }

  /// Returns the time since the Interest was sent, less one round trip.
  [[nodiscard]] Duration get_wait(TimePoint now) const {
    return std::max(Duration{}, now - send_time - hop->smoothed_rtt);
  }
};

}  // namespace rankcast
