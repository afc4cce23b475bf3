#include "tables/admission_queue.hpp"

#include <utility>

namespace rankcast {
namespace {

/// These entries have their memory from their admission, so they complete whatever the faces pin meanwhile.
constexpr size_t kMinReservedGenerations = 8;

/// A moved request must find its decoder again, or it could move forever without completing.
constexpr size_t kMinIdleCount = 4;

/// The coefficient matrices of a decoder.
constexpr uint64_t kDecoderOverheadBytes = 16 * uint64_t{1024};

/// Other workers release pinned memory without a notification.
constexpr Duration kMemoryRetryInterval = 2ms;
constexpr Duration kPressureCheckInterval = 100ms;

/// A queue that is short of memory alternates between waits for memory and for a slot.
constexpr Duration kMemoryBoundLifetime = 2s;

/// The queue is blocked if it admits fewer than kProgressAdmissions in kAdmissionTimeout.
constexpr uint64_t kProgressAdmissions = 8;
constexpr Duration kAdmissionTimeout = 500ms;

}  // namespace

AdmissionQueue::AdmissionQueue(Pit& pit, ContentStore& store, AdmissionDelegate& delegate,
                               uint64_t max_admitted_count)
    : pit_(&pit),
      store_(&store),
      delegate_(&delegate),
      data_{.max_admitted_count = std::min(store.get_budget().get_capacity_bytes() / 2 / kGenerationBytes,
                                           max_admitted_count)} {}

void AdmissionQueue::add_demand(const GenerationKey& key, const AdmissionFlow& flow) {
  PitEntry& entry = *pit_->find_entry(key);
  Admission& admission = entry.get_admission();
  if (entry.get_stage() == MissStage::kIdle) {
    idle_entries_.erase({admission.expiry_time, key});
    entry.set_stage(MissStage::kFetching);
  }
  if (entry.is_admitted()) return;
  const Round round = assign_round(flow);
  if (entry.get_stage() == MissStage::kNew || round < admission.round) {
    queue_entry(key, round);
    admission.flow = flow;
  } else {
    refund_turn(flow);  // Joining an earlier entry uses no turn.
  }
}

void AdmissionQueue::prioritize_entry(const GenerationKey& key) {
  if (pit_->find_entry(key)->get_stage() == MissStage::kQueued) queue_entry(key, ++next_priority_round_);
}

void AdmissionQueue::update_priority(const GenerationKey& key) {
  if (pit_->find_entry(key)->get_stage() == MissStage::kQueued) queue_entry(key, get_next_round(key));
}

AdmissionQueue::Round AdmissionQueue::get_next_round(const GenerationKey& key) const {
  const PitEntry& entry = *pit_->find_entry(key);
  return entry.is_expedited() ? INT64_MIN + 1 + entry.get_stall_time().time_since_epoch().count()
                              : current_round_ + 1;
}

void AdmissionQueue::queue_entry(const GenerationKey& key, Round round) {
  remove_entry(key);
  PitEntry& entry = *pit_->find_entry(key);
  entry.set_stage(MissStage::kQueued);
  entry.get_admission().round = round;
  get_priority_class(entry).queue.emplace(round, key);
}

uint64_t AdmissionQueue::get_footprint(const GenerationKey& key) const {
  const PitEntry& entry = *pit_->find_entry(key);
  return get_generation_footprint(entry.get_size()) + kDecoderOverheadBytes +
         (entry.is_hash_page() ? 0 : extra_footprint_bytes_);
}

AdmissionQueue::Round AdmissionQueue::assign_round(const AdmissionFlow& flow) {
  Round& last_round = last_rounds_[flow.face];
  last_round = std::max(last_round, current_round_) + static_cast<Round>(flow.round_stride);
  return last_round;
}

// Routers cancel and repeat Interests whenever they move or preempt them. If each used a turn, the face's
// round would grow faster than `current_round_`, and its entries would wait for the whole backlog of all
// other faces.
void AdmissionQueue::refund_turn(const AdmissionFlow& flow) {
  if (const auto position = last_rounds_.find(flow.face); position != last_rounds_.end())
    position->second -= std::min(position->second, static_cast<Round>(flow.round_stride));
}

void AdmissionQueue::mark_idle(TimePoint expiry_time, const GenerationKey& key) {
  PitEntry& entry = *pit_->find_entry(key);
  entry.set_stage(MissStage::kIdle);
  entry.get_admission().expiry_time = expiry_time;
  idle_entries_.emplace(expiry_time, key);
  needs_poll_ = true;
}

void AdmissionQueue::remove_entry(const GenerationKey& key) {
  PitEntry& entry = *pit_->find_entry(key);
  const Admission admission = std::exchange(entry.get_admission(), {});
  PriorityClass& priority_class = get_priority_class(entry);
  if (entry.is_admitted()) --priority_class.admitted_count;
  if (admission.flow) refund_turn(*admission.flow);
  priority_class.queue.erase({admission.round, key});
  idle_entries_.erase({admission.expiry_time, key});
  entry.set_stage(MissStage::kNew);
  needs_poll_ = true;
}

TimePoint AdmissionQueue::poll(TimePoint now) {
  while (!idle_entries_.empty() &&
         (idle_entries_.begin()->first <= now || idle_entries_.size() > get_max_idle_count()))
    expire_oldest_entry();
  admit_pages(now);
  admit_data(now);
  const TimePoint deadline = check_memory_pressure(now);
  needs_poll_ = false;
  return idle_entries_.empty() ? deadline : std::min(deadline, idle_entries_.begin()->first);
}

// An idle entry holds a decoder and often a partial result, which in a full cache displace two generations.
size_t AdmissionQueue::get_max_idle_count() const {
  const size_t count = data_.max_admitted_count / 4;
  return store_->has_free_memory() ? count : std::max(count / 4, std::min(count, kMinIdleCount));
}

MemoryBudget::Charge AdmissionQueue::reserve_memory(uint64_t size_bytes) {
  MemoryBudget::Charge charge = store_->reserve_memory(size_bytes);
  while (!charge && !idle_entries_.empty()) {
    expire_oldest_entry();
    charge = store_->reserve_memory(size_bytes);
  }
  return charge;
}

bool AdmissionQueue::claim_memory(const GenerationKey& key) {
  Admission& admission = pit_->find_entry(key)->get_admission();
  if (!admission.charge) admission.charge = store_->reserve_memory(get_footprint(key));
  if (admission.charge) return true;
  preempt_entry(key);
  return false;
}

void AdmissionQueue::preempt_entry(const GenerationKey& key) {
  // The entry has had its turn in the queue. At the end, it would wait for a greedy requester's backlog.
  queue_entry(key, get_next_round(key));
  delegate_->handle_preemption(key);
}

void AdmissionQueue::admit_pages(TimePoint now) {
  while (!pages_.queue.empty() && pages_.admitted_count < pages_.max_admitted_count) {
    const GenerationKey key = pages_.queue.begin()->second;
    const uint64_t size_bytes = get_footprint(key);
    MemoryBudget::Charge charge = store_->reserve_memory(size_bytes);
    admit_entry(now, key, charge ? std::move(charge) : store_->get_budget().charge_bytes(size_bytes));
  }
}

void AdmissionQueue::admit_data(TimePoint now) {
  while (!data_.queue.empty()) {
    const auto [round, key] = *data_.queue.begin();
    const bool has_free_slot = data_.admitted_count < data_.max_admitted_count;
    const bool is_deferred =
        has_free_slot && data_.admitted_count >= kMinReservedGenerations && store_->can_defer_reservation();
    auto charge = has_free_slot && !is_deferred ? store_->reserve_memory(get_footprint(key)) : nullptr;
    if (charge || is_deferred) {
      current_round_ = std::max(current_round_, round);
      if (++admission_count_ % kProgressAdmissions == 0) last_progress_time_ = now;
      admit_entry(now, key, std::move(charge));
    } else if (idle_entries_.empty()) {
      return;
    } else {
      expire_oldest_entry();
    }
  }
}

void AdmissionQueue::admit_entry(TimePoint now, GenerationKey key, MemoryBudget::Charge charge) {
  PitEntry& entry = *pit_->find_entry(key);
  PriorityClass& priority_class = get_priority_class(entry);
  priority_class.queue.erase({entry.get_admission().round, key});
  ++priority_class.admitted_count;
  entry.set_stage(MissStage::kFetching);
  entry.get_admission() = {.charge = std::move(charge), .time = now};
  delegate_->handle_admission(now, key);
}

void AdmissionQueue::expire_oldest_entry() {
  const GenerationKey key = idle_entries_.begin()->second;
  delegate_->handle_expiry(key);
}

TimePoint AdmissionQueue::check_memory_pressure(TimePoint now) {
  const bool is_waiting_for_memory = !data_.queue.empty() && data_.admitted_count < data_.max_admitted_count;
  if (is_waiting_for_memory) memory_wait_time_ = now;
  is_memory_bound_ = now < memory_wait_time_ + kMemoryBoundLifetime;
  if (data_.queue.empty()) {
    last_rounds_.clear();
    next_pressure_check_time_ = kNoDeadline;
    return kNoDeadline;
  }
  if (next_pressure_check_time_ == kNoDeadline) {
    last_progress_time_ = now;
    next_pressure_check_time_ = now + kPressureCheckInterval;
  }
  if (now < next_pressure_check_time_)
    return is_waiting_for_memory ? now + kMemoryRetryInterval : next_pressure_check_time_;

  next_pressure_check_time_ = now + kPressureCheckInterval;
  std::erase_if(last_rounds_, [&](const auto& face_round) { return face_round.second <= current_round_; });
  const bool is_blocked = now - last_progress_time_ >= kAdmissionTimeout;
  if (is_waiting_for_memory) delegate_->handle_memory_pressure(is_blocked);
  if (is_blocked) preempt_for_starved_entries();
  return now;
}

// Two contents, or one content on a detour, can flow in opposite directions between two routers. If each
// router's memory were held by entries that wait in the other's queue, neither would progress. The older half
// of the entries is never preempted, so a slow upstream still completes them. Expedited entries count as the
// oldest, and take the memory of others, which can wait long for their turns upstream.
void AdmissionQueue::preempt_for_starved_entries() {
  std::vector<std::tuple<bool, TimePoint, GenerationKey>> admitted;
  size_t ordinary_count = 0;
  std::set<ContentId> admitted_contents;
  for (const auto& [key, entry] : pit_->get_entries()) {
    if (entry.get_stage() != MissStage::kFetching || entry.is_hash_page()) continue;
    admitted.emplace_back(!entry.is_expedited(), entry.get_admission().time, key);
    ordinary_count += entry.is_expedited() ? 0 : 1;
    admitted_contents.insert(key.content_id);
  }
  std::vector<GenerationKey> starved_keys;
  for (const auto& [round, key] : data_.queue) {
    if (starved_keys.size() == admitted.size() / 2) break;
    const PitEntry& entry = *pit_->find_entry(key);
    if (!admitted_contents.contains(key.content_id) ||
        (entry.is_expedited() && starved_keys.size() < ordinary_count) || entry.has_detour())
      starved_keys.push_back(key);
  }
  std::ranges::sort(admitted);

  for (const GenerationKey& starved_key : starved_keys) {
    preempt_entry(std::get<GenerationKey>(admitted.back()));
    admitted.pop_back();
    queue_entry(starved_key, INT64_MIN);
  }
}

}  // namespace rankcast
