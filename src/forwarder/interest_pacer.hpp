// Serves the Interests of a console at about the rate of its face. Any wait widens a console's request
// window, and the cache or a peer answers that window at once. The answers would pin most of a small cache,
// and displace the generations that this router keeps for its peer group (journal/peer-group-stability.md).
// One worker owns it.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "face/face_table.hpp"
#include "tables/demand.hpp"

namespace rankcast {

class InterestPacer {
 public:
  /// Returns the number of a face's Interests that have no answer, delayed ones included.
  using WaitingCounter = std::function<size_t(FaceId)>;

  /// `cache_size_bytes` is this worker's part of the cache.
  InterestPacer(const FaceTable& faces, uint64_t cache_size_bytes, WaitingCounter count_waiting_interests)
      : faces_(&faces),
        cache_size_bytes_(cache_size_bytes),
        count_waiting_interests_(std::move(count_waiting_interests)) {}

  /// Makes is_paced() true for the next few seconds.
  void add_content(TimePoint now, const ContentId& content_id);
  [[nodiscard]] bool is_paced(TimePoint now, const ContentId& content_id) const {
    const auto entry = content_expiry_times_.find(content_id);
    return entry != content_expiry_times_.end() && now < entry->second;
  }
  void remove_face(FaceId face_id);

  /// Returns false if the demand must be served now.
  bool delay_demand(TimePoint now, const Demand& demand);

  /// Returns false unless the demand was still delayed.
  bool cancel_demand(const DemandId& id);

  /// Returns the demands that must be served now.
  std::vector<Demand> take_due_demands(TimePoint now);
  [[nodiscard]] TimePoint get_deadline() const {
    return busy_face_ids_.empty() ? kNoDeadline : next_check_time_;
  }

 private:
  /// A token bucket.
  struct Queue {
    std::deque<Demand> demands;  ///< The urgent ones first.
    TimePoint refill_time;
    uint64_t sent_slice_count = 0;  ///< Of the face, at `refill_time`.
    double credit_slices = 0;

    /// Returns false, and does nothing, if the credit does not cover the demand.
    bool take_credit(const Demand& demand);
  };

  /// Returns the backlog of answers that each face may have at any rate and latency.
  [[nodiscard]] double get_min_backlog_slices() const;
  void add_credit(TimePoint now, FaceId face_id, Queue& queue);

  const FaceTable* faces_;
  uint64_t cache_size_bytes_;
  WaitingCounter count_waiting_interests_;
  std::map<ContentId, TimePoint> content_expiry_times_;
  std::map<FaceId, Queue> queues_;
  std::set<FaceId> busy_face_ids_;  ///< Their queues are not empty.
  TimePoint next_check_time_;
};

}  // namespace rankcast
