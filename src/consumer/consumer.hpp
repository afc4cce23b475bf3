// Multipath fetch of verified generations. Clients, routers and origins all fetch through it.
#pragma once

#include <memory>

#include "base/executor.hpp"
#include "consumer/forwarding_context.hpp"
#include "content/generation_set.hpp"
#include "face/face_table.hpp"

namespace rankcast {

class Generation;
class PartialGeneration;

/// Callbacks run inside Consumer::poll() and may call the consumer.
class ConsumerDelegate {
 public:
  virtual ~ConsumerDelegate() = default;

  /// The result is cached until Consumer::invalidate_routes().
  virtual Route get_route(const ContentId& content_id) = 0;

  /// The generation has started to occupy memory. The call precedes its delivery.
  virtual void handle_decoder_created(const GenerationKey& /*key*/) {}

  /// Delivers a requested generation that matches its manifest, and ends the request.
  virtual void handle_generation(TimePoint now, const GenerationKey& key,
                                 std::shared_ptr<const Generation> generation) = 0;

  /// The required ranks are reached below full rank, and nothing is outstanding upstream. The request and its
  /// decoder stay until cancel_generation(), or until request_generation() raises it to full rank.
  virtual void handle_partial_generation(TimePoint /*now*/, const GenerationKey& /*key*/,
                                         const std::shared_ptr<const PartialGeneration>& /*generation*/) {}

  /// The face has sent a wrong slice that it marked as verified. The consumer avoids it until `end_time`.
  /// The call repeats, at most once per second, while the face keeps sending such slices.
  virtual void handle_quarantine(TimePoint /*now*/, FaceId /*face_id*/, TimePoint /*end_time*/) {}

  /// Every next hop and detour has rejected the generation. The consumer retries, and repeats this call,
  /// until cancel_generation().
  virtual void handle_generation_rejected(TimePoint /*now*/, const GenerationKey& /*key*/,
                                          const Nack& /*nack*/) {}
};

struct ConsumerOptions {
  /// Bounds decoder memory, about 256 KiB each. Further requests wait in order, without a decoder.
  size_t max_active_generations = 128;

  /// If false, every slice is a random combination. Only benchmarks clear it; see journal/slice-coding.md.
  bool requests_source_segments = true;

  /// Set if the consumer fetches for other nodes. It outlives the consumer.
  const ForwardingContext* forwarding_context = nullptr;

  /// Hashes the decoded generations. Without queues, poll() does.
  ExecutorQueues hash_executor;
};

struct GenerationRequest {
  /// Ranks below full rank permit a partial result, but spare upstream capacity may still fill the
  /// generation. nullopt means full rank.
  std::optional<StripeCounts> required_ranks;

  /// The number of generations that the same requester already waits for. It makes requesters take turns.
  size_t queue_position = 0;

  /// An earlier partial result, from which a new decoder starts.
  const SliceSource* partial_source = nullptr;

  bool is_latency_bound = false;  ///< As in Interest.

  /// Any other value expedites the generation. Such generations start first, in the order of their values.
  TimePoint stall_time = kNoDeadline;
};

struct ConsumerCounters {
  uint64_t slices_received = 0;
  uint64_t slices_non_innovative = 0;  ///< Late slices included.
  uint64_t slices_corrupt = 0;
  uint64_t interests_sent = 0;
  uint64_t interests_retried = 0;  ///< Interests for demand that an earlier Interest did not satisfy.
  uint64_t generations_verified = 0;
  uint64_t verification_failures = 0;
  uint64_t quarantines = 0;
};

/// What the consumer knows about one next hop, for failover, error messages and status.
struct NextHopStatus {
  std::optional<NackReason> last_nack_reason;  ///< Cleared by the next slice.
  bool is_quarantined = false;
  uint64_t innovative_slice_count = 0;
  uint64_t dependent_slice_count = 0;  ///< Requested slices that added no rank.
  TimePoint last_innovative_slice_time = TimePoint::min();
  bool has_requests = false;
  bool is_waiting = false;         ///< It has requests, and has reported that each waits for its upstream.
  Duration mean_wait{};            ///< How long requests have recently waited for its upstream.
  bool has_scarce_uplink = false;  ///< It lists its generations, although its cache could hold all.
};

/// The state of all next hops of one content.
struct UpstreamStatus {
  bool has_backlog = false;  ///< Generations wait for a request window.
  Duration max_latency{};    ///< From an Interest to its first slice.
  double rate_pps = 0;       ///< Of all links together.
  bool has_scarce_hop = false;
};

using ScarcityHandler = std::function<GenerationSet()>;

struct ContentRange {
  std::shared_ptr<const Manifest> content;
  GenerationRange range;
};

enum class TakenGenerations : uint8_t {
  kUnrequested,  ///< Only those without an outstanding Interest.
  kAny,
};

/// Returns the highest end of a range that starts at `begin`. It exceeds `begin`.
using RangeLimit = std::function<GenerationIndex(const Manifest& content, GenerationIndex begin)>;

class Consumer {
 public:
  /// A shorter range gains little from another order, because its first window is requested in order.
  static constexpr GenerationIndex kMinUnorderedRange = 256;

  /// Registers itself with `faces` as a listener and as the slice handler.
  Consumer(FaceTable& faces, ConsumerDelegate& delegate, const ConsumerOptions& options);
  ~Consumer();

  /// Requests one data generation or hash page; the hash pages that verify it are fetched automatically.
  /// A repeated call can only raise the ranks and advance the start.
  void request_generation(const std::shared_ptr<const Manifest>& manifest, GenerationIndex index,
                          const GenerationRequest& request = {});

  /// Requests the generations [begin, end) at full rank, in constant memory. They complete in roughly
  /// ascending order, but one of at least kMinUnorderedRange generations follows the caches of the next hops.
  /// Ranges of different contents advance in turn.
  void request_range(const std::shared_ptr<const Manifest>& manifest, GenerationIndex begin,
                     GenerationIndex end);

  /// For a caller that orders a long read by itself, and requests it in short ranges. `handler` runs once,
  /// when a next hop first is scarce. Its result and the unstarted short ranges then count as one long range.
  void watch_scarcity(const ContentId& content_id, ScarcityHandler handler);

  /// While paused, no further generation of the content's ranges starts. This is the disk's back-pressure.
  void pause_ranges(const ContentId& content_id);
  void resume_ranges(const ContentId& content_id);

  /// Stops requesting a generation, but keeps its decoder for the next request_generation().
  void suspend_generation(const GenerationKey& key);

  /// Undoes GenerationRequest::stall_time.
  void demote_generation(TimePoint now, const GenerationKey& key);

  /// Undoes request_generation().
  void cancel_generation(const GenerationKey& key);

  /// Cancels the next consecutive generations that are requested, and returns them for another source.
  std::optional<ContentRange> take_range(TakenGenerations selection, const RangeLimit& get_range_end);

  /// Cancels all generations and ranges of the content.
  void cancel_content(const ContentId& content_id);

  /// Replaces the value of ConsumerOptions. Active generations continue.
  void set_max_active_generations(size_t count);
  [[nodiscard]] size_t get_max_active_generations() const;

  /// Returns how many generations must be active to fill the next hops at their present rates.
  [[nodiscard]] size_t estimate_generations_in_flight() const;

  /// Makes the next poll() call get_route() again and move demand off the faces that are no longer next hops.
  void invalidate_routes();

  /// Call it before FaceTable::poll(). Returns the next deadline.
  TimePoint poll(TimePoint now);

  /// Returns whether an Interest with `level` may wait for the unanswered Interests of the generation.
  [[nodiscard]] bool can_wait_for(const GenerationKey& key, WaitLevel level) const;

  [[nodiscard]] UpstreamStatus get_upstream_status(const ContentId& content_id) const;

  /// Returns the generations that scarce next hops can supply without further traffic on their uplinks.
  [[nodiscard]] GenerationSet list_upstream_generations(const ContentId& content_id) const;

  /// Returns nullptr unless the consumer has recently verified the hash page, on request or for itself.
  [[nodiscard]] std::shared_ptr<const Generation> find_hash_page(const GenerationKey& key) const;

  /// Returns when the last innovative slice arrived.
  [[nodiscard]] TimePoint get_last_progress_time() const;
  [[nodiscard]] NextHopStatus get_next_hop_status(FaceId face_id) const;
  [[nodiscard]] const ConsumerCounters& get_counters() const;
  void collect_metrics(MetricList& metrics) const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace rankcast
