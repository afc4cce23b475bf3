#include "face/transfer/answer_queue.hpp"

#include <utility>

namespace rankcast {
namespace {

// Adding a 16-bit offset to a first seed must not wrap into the seeds of the source segments.
constexpr uint64_t kFirstSeedRange = UINT32_MAX - UINT16_MAX - kGenerationSize;

// Each round of repairs costs a round trip. Spare slices make a round the last with high probability. These
// are their numbers per stripe, by round (journal/loss-repair.md).
constexpr uint8_t kMaxRepairRound = 4;
using SpareCounts = std::array<uint8_t, kMaxRepairRound>;
constexpr SpareCounts kClientSpareCounts{0, 0, 2, 3};
constexpr SpareCounts kPeerSpareCounts{0, 1, 2, 2};
constexpr uint8_t kMemoryBoundSpareCount = 3;
constexpr uint8_t kLatencyBoundSpareCount = 4;

// A small fetch has time for about two rounds, so its spares outlast a loss burst (journal/small-fetches.md).
constexpr SpareCounts kSmallFetchSpareCounts{8, 12, 12, 12};
constexpr uint64_t kMaxSmallFetchSlices = 512;

// Independent loss of 10% rarely drops this many slices in a row.
constexpr uint8_t kMinBurstSlices = 5;

// An expedited Interest is queued as if it had arrived this many Interests earlier, which covers the request
// window of a slow link. An absolute priority would starve the Interests that are expedited after their
// arrival (journal/bugs/transfers/ordered-origin-answers-time-out-expedited-miss.md).
constexpr uint32_t kExpeditedAgeOffset = 8;

// Chooses source segments while the Interest's range lasts, and then combinations that the face has not sent.
void assign_seeds(SliceBatch& batch, OpenInterest& open_interest, size_t segment_count) {
  const StripeIndex stripe = batch.run.stripe;
  size_t segment =
      open_interest.interest.first_segment.value_or(kGenerationSize) + open_interest.sent_counts[stripe];
  for (size_t index = 0; index < batch.run.count; ++index, ++segment) {
    batch.seeds[index] = segment < segment_count
                             ? static_cast<CoefficientSeed>(segment)
                             : open_interest.first_seed + open_interest.seed_offsets[stripe]++;
  }
}

// Spare slices can complete a stripe while others of it are still queued.
void release_stripe_if_delivered(OpenInterest& open_interest, StripeIndex stripe) {
  if (open_interest.undelivered_counts[stripe] > 0 || open_interest.repair_counts[stripe] > 0 ||
      open_interest.sent_counts[stripe] < open_interest.answered_counts[stripe] ||
      open_interest.source->get_ranks()[stripe] == 0)
    return;
  if (auto source = open_interest.source->copy_without_stripe(stripe))
    open_interest.source = std::move(source);
}

}  // namespace

AnswerQueue::AnswerQueue(FaceContext& context, const FaceInfo& info)
    : context_(&context), is_client_(info.remote_role == Role::kClient) {}

AnswerQueue::~AnswerQueue() {
  if (!interests_.empty()) --context_->requesting_face_count;
}

bool AnswerQueue::add_interest(RequestId request_id, const Interest& interest) {
  if (interests_.empty()) ++context_->requesting_face_count;
  const auto first_seed =
      static_cast<CoefficientSeed>(kGenerationSize + context_->random.sample_below(kFirstSeedRange));
  return interests_
      .try_emplace(request_id, OpenInterest{.request_id = request_id,
                                            .serial_number = next_serial_number_++,
                                            .interest = interest,
                                            .undelivered_counts = interest.counts,
                                            .first_seed = first_seed})
      .second;
}

OpenInterest* AnswerQueue::find_interest(RequestId request_id) {
  const auto entry = interests_.find(request_id);
  return entry == interests_.end() ? nullptr : &entry->second;
}

AnswerQueue::Queue& AnswerQueue::get_initial_queue(const OpenInterest& open_interest) {
  return open_interest.interest.is_urgent ? urgent_queue_ : normal_queue_;
}

void AnswerQueue::answer_interest(OpenInterest& open_interest, std::shared_ptr<const SliceSource> source) {
  const bool was_queued = open_interest.sent_counts != open_interest.answered_counts;
  const StripeCounts ranks = source->get_ranks();
  for (size_t stripe = 0; stripe < kStripeCount; ++stripe) {
    uint8_t& answered_count = open_interest.answered_counts[stripe];
    const uint8_t new_count =
        std::clamp(ranks[stripe], answered_count, open_interest.interest.counts[stripe]);
    queued_count_ += new_count - answered_count;
    answered_count = new_count;
  }
  open_interest.source = std::move(source);
  if (!was_queued && open_interest.sent_counts != open_interest.answered_counts) {
    // A miss that has waited for the upstream does not wait again behind the hits that followed it.
    Queue& queue = get_initial_queue(open_interest);
    const auto get_age = [&](const OpenInterest* queued) {
      const bool is_expedited = queued->interest.is_expedited && !is_client_;
      return next_serial_number_ - queued->serial_number + (is_expedited ? kExpeditedAgeOffset : 0);
    };
    queue.insert(std::ranges::upper_bound(queue, get_age(&open_interest), std::greater{}, get_age),
                 &open_interest);
  }
}

void AnswerQueue::truncate_interest(OpenInterest& open_interest, const StripeCounts& ranks) {
  for (size_t stripe = 0; stripe < kStripeCount; ++stripe) {
    if (ranks[stripe] > 0 || open_interest.interest.counts[stripe] == 0) continue;
    open_interest.interest.counts[stripe] = 0;
    open_interest.undelivered_counts[stripe] = 0;
    open_interest.is_truncated = true;
  }
}

void AnswerQueue::remove_interest(OpenInterest& open_interest) {
  const size_t initial_count =
      sum_counts(open_interest.answered_counts) - sum_counts(open_interest.sent_counts);
  const size_t repair_count = sum_counts(open_interest.repair_counts);
  if (initial_count > 0) std::erase(get_initial_queue(open_interest), &open_interest);
  if (repair_count > 0) std::erase(repair_queue_, &open_interest);
  queued_count_ -= initial_count + repair_count;
  has_been_empty_ = has_been_empty_ || queued_count_ == 0;
  const RequestId request_id = open_interest.request_id;
  interests_.erase(request_id);
  if (interests_.empty()) --context_->requesting_face_count;
}

SliceBatch AnswerQueue::take_slices(size_t max_count) {
  const bool is_repair = !repair_queue_.empty();
  Queue& initial_queue = urgent_queue_.empty() ? normal_queue_ : urgent_queue_;
  Queue& queue = is_repair ? repair_queue_ : initial_queue;
  OpenInterest& open_interest = *queue.front();
  const auto get_stripe_count = [&](StripeIndex stripe) -> size_t {
    return is_repair ? open_interest.repair_counts[stripe]
                     : open_interest.answered_counts[stripe] - open_interest.sent_counts[stripe];
  };
  const auto find_queued_stripe = [&] {
    StripeIndex stripe = 0;
    while (stripe < kStripeCount && get_stripe_count(stripe) == 0) ++stripe;
    return stripe;
  };

  const StripeIndex stripe = find_queued_stripe();
  const auto count =
      static_cast<uint8_t>(std::min({max_count, size_t{kGenerationSize}, get_stripe_count(stripe)}));
  const SliceSource& source = *open_interest.source;
  SliceBatch batch{.run = {open_interest.serial_number, open_interest.request_id, stripe,
                           is_repair ? open_interest.repair_round : uint8_t{0}, count},
                   .source = &source,
                   .has_explicit_coefficients = !source.is_verified(),
                   .follows_empty_queue = has_been_empty_,
                   .source_owner = &open_interest.source};
  assign_seeds(batch, open_interest,
               is_repair || batch.has_explicit_coefficients ? 0 : source.get_ranks()[stripe]);

  queued_count_ -= count;
  has_been_empty_ = queued_count_ == 0;
  sent_count_ += count;
  context_->counters.slices_sent += count;
  if (is_repair) {
    open_interest.repair_counts[stripe] -= count;
    context_->counters.repair_slices_sent += count;
  } else {
    open_interest.sent_counts[stripe] += count;
  }
  if (find_queued_stripe() == kStripeCount) queue.erase(queue.begin());
  return batch;
}

void AnswerQueue::prefetch_slices() const {
  const OpenInterest* open_interest = find_next_interest();
  if (open_interest == nullptr) return;
  const StripeCounts& sent_counts = open_interest->sent_counts;
  const auto stripe = static_cast<StripeIndex>(
      std::ranges::mismatch(sent_counts, open_interest->answered_counts).in1 - sent_counts.begin());
  const CoefficientSeed seed =
      open_interest->interest.first_segment.value_or(kGenerationSize) + sent_counts[stripe];
  open_interest->source->prefetch_slice(stripe, seed);
  open_interest->source->prefetch_slice(stripe, seed + 1);
}

OpenInterest* AnswerQueue::find_interest(const SliceRun& run) {
  OpenInterest* open_interest = find_interest(run.request_id);
  return open_interest != nullptr && open_interest->serial_number == run.serial_number ? open_interest
                                                                                       : nullptr;
}

bool AnswerQueue::handle_slices_delivered(const SliceRun& run) {
  consecutive_lost_count_ = 0;
  OpenInterest* open_interest = find_interest(run);
  if (open_interest == nullptr) return false;
  uint8_t& undelivered_count = open_interest->undelivered_counts[run.stripe];
  undelivered_count -= std::min(undelivered_count, run.count);
  if (open_interest->undelivered_counts != StripeCounts{}) {
    release_stripe_if_delivered(*open_interest, run.stripe);
    return false;
  }
  const bool is_truncated = open_interest->is_truncated;
  remove_interest(*open_interest);
  return is_truncated;
}

uint8_t AnswerQueue::get_spare_count(const OpenInterest& open_interest, uint8_t round) const {
  // A partial source has no rank for a spare slice.
  if (!open_interest.source->is_verified()) return 0;
  if (!is_client_ && open_interest.interest.is_latency_bound) return kLatencyBoundSpareCount;
  if (!normal_queue_.empty()) return 0;
  if (is_client_ && has_lost_burst_ && sent_count_ < kMaxSmallFetchSlices)
    return kSmallFetchSpareCounts[round - 1];
  if (open_interest.interest.is_memory_bound) return kMemoryBoundSpareCount;
  return (is_client_ ? kClientSpareCounts : kPeerSpareCounts)[round - 1];
}

void AnswerQueue::handle_slices_lost(const SliceRun& run) {
  OpenInterest* open_interest = find_interest(run);
  if (open_interest == nullptr) return;
  consecutive_lost_count_ += run.count;
  has_lost_burst_ = has_lost_burst_ || consecutive_lost_count_ >= kMinBurstSlices;
  if (open_interest->source->get_ranks()[run.stripe] == 0) return;  // A spare slice of a released stripe.
  uint8_t& spare_count = open_interest->spare_counts[run.stripe];
  // The spares are for lost repairs. The losses of a first transmission arrive in several reports, and would
  // use them up.
  const bool is_covered = run.repair_round > 0 && spare_count >= run.count;
  const auto round = std::min<uint8_t>(run.repair_round + 1, kMaxRepairRound);
  const int repair_count =
      is_covered ? 0 : std::max(0, run.count + get_spare_count(*open_interest, round) - spare_count);
  spare_count += repair_count - run.count;
  if (repair_count == 0) return;

  open_interest->repair_round = std::max(open_interest->repair_round, round);
  if (sum_counts(open_interest->repair_counts) == 0) repair_queue_.push_back(open_interest);
  open_interest->repair_counts[run.stripe] += repair_count;
  queued_count_ += repair_count;
}

}  // namespace rankcast
