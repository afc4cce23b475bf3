// Decides which PIT entries hold memory. An entry without memory is only a record of demand: it waits here in
// an order that is fair between addresses, and its Interests are acknowledged as waiting, so overload causes
// no retries.
#pragma once

#include <map>
#include <set>

#include "tables/content_store.hpp"
#include "tables/pit.hpp"

namespace rankcast {

/// Callbacks run inside AdmissionQueue::poll() and reserve_memory().
class AdmissionDelegate {
 public:
  virtual ~AdmissionDelegate() = default;

  /// The entry has memory, so its fetch may start.
  virtual void handle_admission(TimePoint now, const GenerationKey& key) = 0;

  /// The entry has lost its memory and is queued again.
  virtual void handle_preemption(const GenerationKey& key) = 0;

  /// An idle entry must be removed.
  virtual void handle_expiry(const GenerationKey& key) = 0;

  /// Entries are waiting for memory that faces have pinned. `is_blocked` says that little was released
  /// lately.
  virtual void handle_memory_pressure(bool is_blocked) = 0;
};

class AdmissionQueue {
 public:
  /// Hash pages are admitted ahead of data and beyond the memory limit, because data entries wait on them.
  static constexpr size_t kMaxAdmittedPages = 512;

  /// How long an entry without demand keeps its decoder, for a requester that lags or retries.
  static constexpr Duration kIdleLifetime = 5s;

  /// 512 MiB of decoders cover 40 Gbit/s at an upstream round trip of 100 ms.
  static constexpr uint64_t kMaxAdmittedGenerations = 2048;

  /// At most `max_admitted_count` data entries are admitted, and at most half of the store's capacity.
  AdmissionQueue(Pit& pit, ContentStore& store, AdmissionDelegate& delegate,
                 uint64_t max_admitted_count = kMaxAdmittedGenerations);

  /// Queues the entry, or ends its idle state.
  void add_demand(const GenerationKey& key, const AdmissionFlow& flow);

  /// Moves a queued entry ahead of all turns, behind the entries of earlier calls.
  void prioritize_entry(const GenerationKey& key);

  /// Call it after the entry's stall time has changed. Expedited entries precede all turns, in that order.
  void update_priority(const GenerationKey& key);

  /// Call it before an admitted entry uses its memory. A full cache evicts only then, so entries that wait
  /// for their upstream displace nothing. Preempts the entry and returns false if all memory is pinned by
  /// now.
  bool claim_memory(const GenerationKey& key);

  /// Starts the idle lifetime of an admitted entry. It expires earlier if a queued entry needs its memory.
  void mark_idle(TimePoint expiry_time, const GenerationKey& key);

  /// Releases the entry's memory without a callback. A queued entry's turn is refunded to its requester.
  void remove_entry(const GenerationKey& key);

  /// Evicts cached generations, then idle entries, until `size_bytes` fit. Returns nullptr if they do not.
  MemoryBudget::Charge reserve_memory(uint64_t size_bytes);

  /// Makes each later admission of data reserve `size_bytes` beyond its decoder.
  void set_extra_footprint(uint64_t size_bytes) { extra_footprint_bytes_ = size_bytes; }

  /// Returns the next deadline.
  TimePoint poll(TimePoint now);

  /// Returns whether an entry has released its memory or become idle since the last poll().
  [[nodiscard]] bool needs_poll() const { return needs_poll_; }

  /// Returns whether data entries have recently stayed queued although a slot was free.
  [[nodiscard]] bool is_memory_bound() const { return is_memory_bound_; }
  [[nodiscard]] size_t get_max_admitted_count() const { return data_.max_admitted_count; }
  [[nodiscard]] size_t get_admitted_count() const { return data_.admitted_count; }
  [[nodiscard]] size_t get_queued_count() const { return data_.queue.size() + pages_.queue.size(); }
  [[nodiscard]] size_t get_idle_count() const { return idle_entries_.size(); }

 private:
  /// Start-time fair queueing: a face's consecutive entries get increasing rounds. Prioritized entries have
  /// negative ones.
  using Round = int64_t;

  struct PriorityClass {
    size_t max_admitted_count = 0;
    size_t admitted_count = 0;
    std::set<std::pair<Round, GenerationKey>> queue;
  };

  PriorityClass& get_priority_class(const PitEntry& entry) { return entry.is_hash_page() ? pages_ : data_; }
  [[nodiscard]] uint64_t get_footprint(const GenerationKey& key) const;
  [[nodiscard]] size_t get_max_idle_count() const;

  /// Returns the round of an entry that has already waited for its turn.
  [[nodiscard]] Round get_next_round(const GenerationKey& key) const;
  Round assign_round(const AdmissionFlow& flow);
  void refund_turn(const AdmissionFlow& flow);
  void queue_entry(const GenerationKey& key, Round round);
  void admit_pages(TimePoint now);
  void admit_data(TimePoint now);
  void admit_entry(TimePoint now, GenerationKey key, MemoryBudget::Charge charge);
  void preempt_entry(const GenerationKey& key);
  void expire_oldest_entry();
  TimePoint check_memory_pressure(TimePoint now);
  void preempt_for_starved_entries();

  Pit* pit_;
  ContentStore* store_;
  AdmissionDelegate* delegate_;
  PriorityClass data_;
  PriorityClass pages_{.max_admitted_count = kMaxAdmittedPages};
  std::set<std::pair<TimePoint, GenerationKey>> idle_entries_;
  std::map<WorkerFaceId, Round> last_rounds_;
  Round current_round_ = 0;
  Round next_priority_round_ = INT64_MIN;
  uint64_t admission_count_ = 0;
  uint64_t extra_footprint_bytes_ = 0;
  TimePoint last_progress_time_;
  TimePoint next_pressure_check_time_ = kNoDeadline;
  bool needs_poll_ = false;
  TimePoint memory_wait_time_ = TimePoint::min();  ///< The last time at which an entry waited for memory.
  bool is_memory_bound_ = false;
};

}  // namespace rankcast
