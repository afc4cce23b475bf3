#include "forwarder/interest_pacer.hpp"

#include <utility>

namespace rankcast {
namespace {

constexpr Duration kPacingInterval = 5ms;

// Each answered miss renews it. A content without misses displaces nothing.
constexpr Duration kContentLifetime = 5s;
constexpr double kGenerationSliceCount = kGenerationSize * kStripeCount;

// The unanswered misses grow with the upstream latency, during which the backlog must keep the face busy.
constexpr double kBacklogSlicesPerMiss = kGenerationSliceCount / 16;

// The backlogs of all faces may take this fraction of the cache in addition.
constexpr size_t kSharedBacklogDivisor = 32;

// The rates of the Interests, relative to that of the face. Stopping them during a backlog would leave a gap
// of one upstream round trip.
constexpr double kBacklogGain = 0.5;
constexpr double kRefillGain = 2;

// Added without a backlog, so that an idle face restarts.
constexpr double kMinRefillSlicesPerSecond = 25 * kGenerationSliceCount;

}  // namespace

void InterestPacer::add_content(TimePoint now, const ContentId& content_id) {
  if (content_expiry_times_.insert_or_assign(content_id, now + kContentLifetime).second)
    std::erase_if(content_expiry_times_, [now](const auto& entry) { return entry.second <= now; });
}

void InterestPacer::remove_face(FaceId face_id) {
  queues_.erase(face_id);
  busy_face_ids_.erase(face_id);
}

bool InterestPacer::delay_demand(TimePoint now, const Demand& demand) {
  const FaceId face_id = demand.id.face.face_id;
  Queue& queue = queues_[face_id];
  if (queue.demands.empty()) {
    add_credit(now, face_id, queue);
    queue.credit_slices = std::min(queue.credit_slices, kGenerationSliceCount + get_min_backlog_slices());
    if (queue.take_credit(demand)) return false;
    busy_face_ids_.insert(face_id);
  }
  const auto is_urgent = [](const Demand& other) { return other.interest.is_urgent; };
  queue.demands.insert(
      is_urgent(demand) ? std::ranges::find_if_not(queue.demands, is_urgent) : queue.demands.end(), demand);
  return true;
}

bool InterestPacer::cancel_demand(const DemandId& id) {
  const auto entry = queues_.find(id.face.face_id);
  return entry != queues_.end() &&
         std::erase_if(entry->second.demands, [&](const Demand& demand) { return demand.id == id; }) > 0;
}

std::vector<Demand> InterestPacer::take_due_demands(TimePoint now) {
  std::vector<Demand> demands;
  if (now < get_deadline()) return demands;
  next_check_time_ = now + kPacingInterval;
  for (const FaceId face_id : busy_face_ids_) {
    Queue& queue = queues_.at(face_id);
    add_credit(now, face_id, queue);
    while (!queue.demands.empty() && queue.take_credit(queue.demands.front())) {
      demands.push_back(queue.demands.front());
      queue.demands.pop_front();
    }
  }
  std::erase_if(busy_face_ids_, [this](FaceId face_id) { return queues_.at(face_id).demands.empty(); });
  return demands;
}

bool InterestPacer::Queue::take_credit(const Demand& demand) {
  const auto slice_count = static_cast<double>(sum_counts(demand.interest.counts));
  if (credit_slices < slice_count) return false;
  credit_slices -= slice_count;
  return true;
}

double InterestPacer::get_min_backlog_slices() const {
  const size_t shared_slice_count = cache_size_bytes_ / kSliceBytes / kSharedBacklogDivisor / queues_.size();
  return kGenerationSliceCount + static_cast<double>(shared_slice_count);
}

void InterestPacer::add_credit(TimePoint now, FaceId face_id, Queue& queue) {
  const FaceTable::AnswerCounts counts = faces_->get_answer_counts(face_id);
  const auto sent_count = static_cast<double>(counts.sent_slice_count -
                                              std::exchange(queue.sent_slice_count, counts.sent_slice_count));
  const double elapsed_s = to_seconds(now - std::exchange(queue.refill_time, now));
  const auto miss_count = static_cast<double>(count_waiting_interests_(face_id) - queue.demands.size());
  const bool has_backlog = static_cast<double>(counts.queued_slice_count) >
                           get_min_backlog_slices() + (miss_count * kBacklogSlicesPerMiss);
  queue.credit_slices += has_backlog ? kBacklogGain * sent_count
                                     : (kRefillGain * sent_count) + (kMinRefillSlicesPerSecond * elapsed_s);
}

}  // namespace rankcast
