#include "forwarder/admission_queue.hpp"

#include <utility>

namespace rankcast {
namespace {

/// 512 MiB of decoders cover 40 Gbit/s at an upstream round trip of 100 ms.
constexpr uint64_t kMaxAdmittedGenerations = 2048;

/// The coefficient matrices of a decoder.
constexpr uint64_t kDecoderOverheadBytes = 16 * uint64_t{1024};

/// Other workers release pinned memory without a notification.
constexpr Duration kMemoryRetryInterval = 2ms;
constexpr Duration kPressureCheckInterval = 100ms;

/// The queue is stalled if it admits fewer than kProgressAdmissions in kStallTimeout.
constexpr uint64_t kProgressAdmissions = 8;
constexpr Duration kStallTimeout = 500ms;

}  // namespace

AdmissionQueue::AdmissionQueue(ContentStore& store, AdmissionDelegate& delegate)
    : store_(&store),
      delegate_(&delegate),
      data_{.max_admitted_count = std::min(store.get_budget().get_capacity_bytes() / 2 / kGenerationBytes,
                                           kMaxAdmittedGenerations)} {}

void AdmissionQueue::add_demand(const GenerationKey& key, const AdmissionFlow& flow, size_t size_bytes,
                                bool is_hash_page) {
  const auto [position, is_new] = entries_.try_emplace(key);
  Entry& entry = position->second;
  if (entry.charge) {
    idle_entries_.erase({std::exchange(entry.expiry_time, kNoDeadline), key});
    return;
  }
  const Round round = assign_round(flow);
  if (is_new) {
    entry.priority_class = is_hash_page ? &pages_ : &data_;
    entry.footprint_bytes = get_generation_footprint(size_bytes) + kDecoderOverheadBytes;
  } else if (round < entry.round) {
    entry.priority_class->queue.erase({entry.round, key});
  } else {
    last_rounds_[flow.face] -= flow.round_stride;  // Joining an earlier entry uses no turn.
    return;
  }
  entry.round = round;
  entry.priority_class->queue.emplace(round, key);
}

AdmissionQueue::Round AdmissionQueue::assign_round(const AdmissionFlow& flow) {
  Round& last_round = last_rounds_[flow.face];
  last_round = std::max(last_round, current_round_) + flow.round_stride;
  return last_round;
}

void AdmissionQueue::mark_idle(TimePoint now, const GenerationKey& key) {
  Entry& entry = entries_.at(key);
  entry.expiry_time = std::min(entry.expiry_time, now + kIdleLifetime);
  idle_entries_.emplace(entry.expiry_time, key);
}

void AdmissionQueue::remove_entry(const GenerationKey& key) {
  const auto node = entries_.extract(key);
  if (node.empty()) return;
  const Entry& entry = node.mapped();
  if (entry.charge) --entry.priority_class->admitted_count;
  entry.priority_class->queue.erase({entry.round, key});
  idle_entries_.erase({entry.expiry_time, key});
}

std::optional<TimePoint> AdmissionQueue::get_admission_time(const GenerationKey& key) const {
  const auto found = entries_.find(key);
  if (found == entries_.end() || !found->second.charge) return std::nullopt;
  return found->second.admission_time;
}

TimePoint AdmissionQueue::poll(TimePoint now) {
  while (!idle_entries_.empty() && idle_entries_.begin()->first <= now) expire_oldest_entry();
  admit_pages(now);
  admit_data(now);
  const TimePoint deadline = check_memory_pressure(now);
  return idle_entries_.empty() ? deadline : std::min(deadline, idle_entries_.begin()->first);
}

MemoryBudget::Charge AdmissionQueue::reserve_memory(uint64_t size_bytes) {
  MemoryBudget::Charge charge = store_->reserve_memory(size_bytes);
  while (!charge && !idle_entries_.empty()) {
    expire_oldest_entry();
    charge = store_->reserve_memory(size_bytes);
  }
  return charge;
}

void AdmissionQueue::admit_pages(TimePoint now) {
  while (!pages_.queue.empty() && pages_.admitted_count < pages_.max_admitted_count) {
    const GenerationKey key = pages_.queue.begin()->second;
    const uint64_t size_bytes = entries_.at(key).footprint_bytes;
    MemoryBudget::Charge charge = store_->reserve_memory(size_bytes);
    admit_entry(now, key, charge ? std::move(charge) : store_->get_budget().charge_bytes(size_bytes));
  }
}

void AdmissionQueue::admit_data(TimePoint now) {
  while (!data_.queue.empty()) {
    const auto [round, key] = *data_.queue.begin();
    const bool has_free_slot = data_.admitted_count < data_.max_admitted_count;
    if (auto charge = has_free_slot ? store_->reserve_memory(entries_.at(key).footprint_bytes) : nullptr) {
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
  Entry& entry = entries_.at(key);
  entry.priority_class->queue.erase({entry.round, key});
  ++entry.priority_class->admitted_count;
  entry.charge = std::move(charge);
  entry.admission_time = now;
  delegate_->handle_admission(now, key);
}

void AdmissionQueue::expire_oldest_entry() {
  const GenerationKey key = idle_entries_.begin()->second;
  remove_entry(key);
  delegate_->handle_expiry(key);
}

TimePoint AdmissionQueue::check_memory_pressure(TimePoint now) {
  if (data_.queue.empty()) {
    last_rounds_.clear();
    next_pressure_check_time_ = kNoDeadline;
    return kNoDeadline;
  }
  const bool is_waiting_for_memory = data_.admitted_count < data_.max_admitted_count;
  if (next_pressure_check_time_ == kNoDeadline) {
    last_progress_time_ = now;
    next_pressure_check_time_ = now + kPressureCheckInterval;
  }
  if (now < next_pressure_check_time_)
    return is_waiting_for_memory ? now + kMemoryRetryInterval : next_pressure_check_time_;

  next_pressure_check_time_ = now + kPressureCheckInterval;
  std::erase_if(last_rounds_, [&](const auto& face_round) { return face_round.second <= current_round_; });
  const bool is_stalled = now - last_progress_time_ >= kStallTimeout;
  if (is_waiting_for_memory) delegate_->handle_memory_pressure(is_stalled);
  if (is_stalled) preempt_for_starved_contents();
  return now;
}

// Two contents can flow in opposite directions between two routers. If each router's memory were held by
// entries that wait in the other's queue, neither would progress. The older half of the entries is never
// preempted, so a slow upstream still completes them.
void AdmissionQueue::preempt_for_starved_contents() {
  std::vector<std::pair<TimePoint, GenerationKey>> admitted;
  std::set<ContentId> admitted_contents;
  for (const auto& [key, entry] : entries_) {
    if (!entry.charge || entry.priority_class != &data_) continue;
    admitted.emplace_back(entry.admission_time, key);
    admitted_contents.insert(key.content_id);
  }
  std::vector<GenerationKey> starved_keys;
  for (const auto& [round, key] : data_.queue) {
    if (starved_keys.size() == admitted.size() / 2) break;
    if (!admitted_contents.contains(key.content_id)) starved_keys.push_back(key);
  }
  const auto requeue_entry = [&](const GenerationKey& key, Round round) {
    data_.queue.erase({std::exchange(entries_.at(key).round, round), key});
    data_.queue.emplace(round, key);
  };
  std::ranges::sort(admitted);

  for (const GenerationKey& starved_key : starved_keys) {
    const GenerationKey victim = admitted.back().second;
    admitted.pop_back();
    entries_.at(victim).charge.reset();
    --data_.admitted_count;
    // The victim has had its turn in the queue. At the end, it would wait for a greedy requester's backlog.
    requeue_entry(victim, current_round_ + 1);
    requeue_entry(starved_key, 0);
    delegate_->handle_preemption(victim);
  }
}

}  // namespace rankcast
