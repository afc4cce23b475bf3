#include "forwarder/miss_pacer.hpp"

#include <utility>

namespace rankcast {
namespace {

constexpr Duration kPacingInterval = 5ms;
constexpr size_t kGenerationSliceCount = kGenerationSize * kStripeCount;

// The unanswered misses grow with the upstream latency, during which the backlog must keep the face busy.
constexpr size_t kBacklogSlicesPerMiss = kGenerationSliceCount / 4;

// The backlogs of all faces may take this fraction of the cache in addition.
constexpr size_t kSharedBacklogDivisor = 32;

// The rates of the misses, relative to that of the face. Stopping them during a backlog would leave a gap of
// one upstream round trip.
constexpr double kBacklogGain = 0.5;
constexpr double kRefillGain = 2;

// Added per interval without a backlog, so that an idle face restarts.
constexpr double kMinRefillSlices = kGenerationSliceCount / 2.0;

}  // namespace

void MissPacer::remove_face(FaceId face_id) {
  queues_.erase(face_id);
  busy_face_ids_.erase(face_id);
}

bool MissPacer::delay_demand(const Demand& demand) {
  const FaceId face_id = demand.id.face.face_id;
  const auto entry = queues_.find(face_id);
  if (entry == queues_.end() || demand.interest.is_urgent) return false;
  Queue& queue = entry->second;
  if (queue.demands.empty()) {
    if (!has_backlog(face_id, queue)) return false;
    queue = {.sent_slice_count = faces_->get_answer_counts(face_id).sent_slice_count};
    busy_face_ids_.insert(face_id);
  }
  queue.demands.push_back(demand);
  return true;
}

bool MissPacer::cancel_demand(const DemandId& id) {
  const auto entry = queues_.find(id.face.face_id);
  return entry != queues_.end() &&
         std::erase_if(entry->second.demands, [&](const Demand& demand) { return demand.id == id; }) > 0;
}

std::vector<Demand> MissPacer::take_due_demands(TimePoint now) {
  std::vector<Demand> demands;
  if (now < get_deadline()) return demands;
  next_check_time_ = now + kPacingInterval;
  for (const FaceId face_id : busy_face_ids_) {
    Queue& queue = queues_.at(face_id);
    add_credit(face_id, queue);
    while (!queue.demands.empty()) {
      const auto slice_count = static_cast<double>(sum_counts(queue.demands.front().interest.counts));
      if (queue.credit_slices < slice_count) break;
      queue.credit_slices -= slice_count;
      demands.push_back(queue.demands.front());
      queue.demands.pop_front();
    }
  }
  std::erase_if(busy_face_ids_, [this](FaceId face_id) { return queues_.at(face_id).demands.empty(); });
  return demands;
}

bool MissPacer::has_backlog(FaceId face_id, const Queue& queue) const {
  const size_t forwarded_count = count_waiting_interests_(face_id) - queue.demands.size();
  const size_t shared_slice_count = cache_size_bytes_ / kSliceBytes / kSharedBacklogDivisor / queues_.size();
  return faces_->get_answer_counts(face_id).queued_slice_count >
         kGenerationSliceCount + shared_slice_count + (forwarded_count * kBacklogSlicesPerMiss);
}

void MissPacer::add_credit(FaceId face_id, Queue& queue) {
  const uint64_t total_count = faces_->get_answer_counts(face_id).sent_slice_count;
  const auto sent_count =
      static_cast<double>(total_count - std::exchange(queue.sent_slice_count, total_count));
  queue.credit_slices +=
      has_backlog(face_id, queue) ? kBacklogGain * sent_count : (kRefillGain * sent_count) + kMinRefillSlices;
}

}  // namespace rankcast
