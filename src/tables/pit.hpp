// The pending Interest table: one entry per missing generation, however many faces request it.
#pragma once

#include <map>
#include <set>
#include <utility>

#include "content/manifest.hpp"
#include "tables/demand_weights.hpp"
#include "tables/memory_budget.hpp"
#include "tables/rank_ledger.hpp"

namespace rankcast {

struct PendingDemand {
  Demand demand;

  /// The ranks at which a source has enough slices for this demand on top of the requester's earlier ones.
  StripeCounts required_ranks{};
};

enum class MissStage : uint8_t {
  kNew,
  kQueued,       ///< Waits for memory. The later stages have it.
  kReadingDisk,  ///< Stays until the read has finished, even without demands.
  kFetching,
  kIdle,  ///< Has no demand, but keeps its decoder for a requester that lags or retries.
};

/// The requester on whose turn an entry is admitted.
struct AdmissionFlow {
  WorkerFaceId face;
  size_t round_stride = 1;  ///< The number of faces that share the turns of one address.
};

/// The AdmissionQueue's record of an entry.
struct Admission {
  int64_t round = 0;
  std::optional<AdmissionFlow> flow;  ///< The requester that was charged for `round`.
  MemoryBudget::Charge charge;        ///< An admitted entry may lack it until AdmissionQueue::claim_memory().
  TimePoint time;
  TimePoint expiry_time;
};

enum class DemandOutcome : uint8_t { kAnswered, kWithdrawn };

/// The state of one cache miss: its stage, and its demand merged over all downstream faces.
class PitEntry {
 public:
  PitEntry(std::shared_ptr<const Manifest> manifest, GenerationIndex index);

  /// `queue_position` is the number of earlier demands of the same face that are still pending.
  const PendingDemand& add_demand(Demand demand, size_t queue_position);
  void remove_demand(const DemandId& id, DemandOutcome outcome);

  void set_stage(MissStage stage) { stage_ = stage; }
  [[nodiscard]] MissStage get_stage() const { return stage_; }
  [[nodiscard]] bool is_admitted() const { return stage_ > MissStage::kQueued; }
  [[nodiscard]] Admission& get_admission() { return admission_; }
  [[nodiscard]] const Admission& get_admission() const { return admission_; }

  /// Expedites the entry. Such entries are served in the order of their stall times.
  void set_stall_time(TimePoint stall_time) { stall_time_ = stall_time; }
  void clear_stall_time() { stall_time_ = kNoDeadline; }

  /// Returns kNoDeadline unless the entry is expedited.
  [[nodiscard]] TimePoint get_stall_time() const { return stall_time_; }
  [[nodiscard]] bool is_expedited() const { return stall_time_ != kNoDeadline; }

  void require_full_rank() { required_ranks_ = get_full_ranks(size_bytes_); }
  void set_partial_source(std::shared_ptr<const SliceSource> source) { partial_.source = std::move(source); }
  void set_partial_result(PartialResult result) { partial_ = std::move(result); }
  PartialResult take_partial_result() { return std::exchange(partial_, {}); }

  /// Returns whether the partial source holds enough combinations that the requester has not been sent.
  [[nodiscard]] bool can_answer_partially(const PendingDemand& pending) const;

  /// Returns the maximum over requesters, never the sum. It does not decrease.
  [[nodiscard]] const StripeCounts& get_required_ranks() const { return required_ranks_; }

  /// Returns the minimum over all demands so far.
  [[nodiscard]] size_t get_queue_position() const { return queue_position_; }
  [[nodiscard]] bool is_latency_bound() const { return is_latency_bound_; }
  [[nodiscard]] const std::shared_ptr<const SliceSource>& get_partial_source() const {
    return partial_.source;
  }
  [[nodiscard]] const std::map<DemandId, PendingDemand>& get_demands() const { return demands_; }
  [[nodiscard]] const std::shared_ptr<const Manifest>& get_manifest() const { return manifest_; }
  [[nodiscard]] size_t get_size() const { return size_bytes_; }
  [[nodiscard]] bool is_hash_page() const { return is_hash_page_; }
  [[nodiscard]] bool has_demand(const WorkerFaceId& face) const;

  /// Returns the lowest level of the demands that are detours, or the highest level if there is none.
  [[nodiscard]] WaitLevel get_detour_level() const {
    return has_detour() ? *detour_levels_.begin() : WaitLevel{};
  }
  [[nodiscard]] bool has_detour() const { return !detour_levels_.empty(); }

 private:
  std::shared_ptr<const Manifest> manifest_;
  size_t size_bytes_;
  bool is_hash_page_;
  MissStage stage_ = MissStage::kNew;
  Admission admission_;
  StripeCounts required_ranks_{};
  size_t queue_position_ = SIZE_MAX;
  bool is_latency_bound_ = false;
  TimePoint stall_time_ = kNoDeadline;
  PartialResult partial_;
  std::map<DemandId, PendingDemand> demands_;
  std::multiset<WaitLevel> detour_levels_;
};

/// Holds the entries and counts their demands per face and per client address. The forwarder applies limits.
class Pit {
 public:
  using EntryMap = std::map<GenerationKey, PitEntry>;

  PitEntry& find_or_add_entry(const GenerationKey& key, const std::shared_ptr<const Manifest>& manifest) {
    return entries_.try_emplace(key, manifest, key.index).first->second;
  }

  /// The entry must exist.
  const PendingDemand& add_demand(const Demand& demand);

  /// Returns the key of the entry, which stays, or nullopt if the demand is not pending.
  std::optional<GenerationKey> remove_demand(const DemandId& id, DemandOutcome outcome);

  /// The entry must have no demands.
  void remove_entry(const GenerationKey& key);

  [[nodiscard]] PitEntry* find_entry(const GenerationKey& key);
  [[nodiscard]] const EntryMap& get_entries() const { return entries_; }
  [[nodiscard]] size_t get_address_count() const { return address_loads_.size(); }
  [[nodiscard]] size_t get_demand_count() const { return demand_count_; }
  [[nodiscard]] size_t get_demand_count(const WorkerFaceId& face) const;
  [[nodiscard]] size_t get_demand_count(const IpAddress& client_address) const;

  [[nodiscard]] const DemandWeights& get_weights() const { return weights_; }

  /// Returns how many faces have demands.
  [[nodiscard]] size_t get_face_count() const { return face_demands_.size(); }

  /// Returns how many faces of the address have demands.
  [[nodiscard]] size_t get_face_count(const IpAddress& client_address) const;

  [[nodiscard]] AdmissionFlow get_flow(const Demand& demand) const {
    return {demand.id.face, demand.client_address ? get_face_count(*demand.client_address) : 1};
  }

  /// Returns the face that all demands belong to, if there is one.
  [[nodiscard]] std::optional<WorkerFaceId> find_only_waiting_face() const {
    return face_demands_.size() == 1 ? std::optional(face_demands_.begin()->first) : std::nullopt;
  }

  /// Returns the oldest demand of each face.
  [[nodiscard]] std::vector<const Demand*> list_oldest_demands() const;

  /// Returns nullptr if `face` has no demand.
  [[nodiscard]] const Demand* find_oldest_demand(const WorkerFaceId& face) const;

  /// Returns the first expedited entry that `face`, which must have a demand, waits for.
  [[nodiscard]] std::optional<GenerationKey> find_expedited_key(const WorkerFaceId& face) const;

  /// Returns the newest demand of the face that has the most. The table must have a demand.
  [[nodiscard]] DemandId find_heaviest_demand() const;

 private:
  struct AddressLoad {
    size_t demand_count = 0;
    std::map<WorkerFaceId, size_t> face_demand_counts;
  };

  void update_face_load(const WorkerFaceId& face, size_t old_count, size_t new_count);

  EntryMap entries_;
  std::map<WorkerFaceId, std::map<DemandId, EntryMap::iterator>> face_demands_;
  std::set<std::pair<size_t, WorkerFaceId>> faces_by_load_;
  std::map<IpAddress, AddressLoad> address_loads_;
  DemandWeights weights_;
  size_t demand_count_ = 0;
};

}  // namespace rankcast
