// Delays the misses of a console that already has a backlog of answers. Any wait widens a console's request
// window, and a peer fills that window at once. The answers would pin most of a small cache, and displace the
// generations that this router keeps for its peer group (journal/peer-group-stability.md). One worker owns
// it.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "face/face_table.hpp"
#include "tables/demand.hpp"

namespace rankcast {

class MissPacer {
 public:
  /// Returns the number of a face's Interests that have no answer, delayed ones included.
  using WaitingCounter = std::function<size_t(FaceId)>;

  /// `cache_size_bytes` is this worker's part of the cache.
  MissPacer(const FaceTable& faces, uint64_t cache_size_bytes, WaitingCounter count_waiting_interests)
      : faces_(&faces),
        cache_size_bytes_(cache_size_bytes),
        count_waiting_interests_(std::move(count_waiting_interests)) {}

  /// Only the misses of such faces are delayed.
  void add_face(FaceId face_id) { queues_.try_emplace(face_id); }
  void remove_face(FaceId face_id);

  /// Returns false if the demand must be forwarded now.
  bool delay_demand(const Demand& demand);

  /// Returns false unless the demand was still delayed.
  bool cancel_demand(const DemandId& id);

  /// Returns the demands that must be forwarded now.
  std::vector<Demand> take_due_demands(TimePoint now);
  [[nodiscard]] TimePoint get_deadline() const {
    return busy_face_ids_.empty() ? kNoDeadline : next_check_time_;
  }

 private:
  struct Queue {
    std::deque<Demand> demands;
    uint64_t sent_slice_count = 0;  ///< Of the face, at the last check.
    double credit_slices = 0;
  };

  [[nodiscard]] bool has_backlog(FaceId face_id, const Queue& queue) const;
  void add_credit(FaceId face_id, Queue& queue);

  const FaceTable* faces_;
  uint64_t cache_size_bytes_;
  WaitingCounter count_waiting_interests_;
  std::map<FaceId, Queue> queues_;
  std::set<FaceId> busy_face_ids_;  ///< Their queues are not empty.
  TimePoint next_check_time_;
};

}  // namespace rankcast
