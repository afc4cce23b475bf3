// The pending Interest table: one entry per missing generation, however many faces request it.
#pragma once

#include <map>
#include <set>

#include "coding/slice_source.hpp"
#include "content/manifest.hpp"
#include "forwarder/demand.hpp"

namespace rankcast {

struct PendingDemand {
  Demand demand;

  /// The ranks at which a source has enough slices for this demand on top of the requester's earlier ones.
  StripeCounts required_ranks{};
};

/// Pending demand for one generation, merged over all downstream faces.
class PitEntry {
 public:
  PitEntry(std::shared_ptr<const Manifest> manifest, GenerationIndex index);

  /// `queue_position` is the number of earlier demands of the same face that are still pending.
  const PendingDemand& add_demand(Demand demand, size_t queue_position);

  /// Removes the demand. Its counts stay in the requester's record, unless withdraw_counts() came first.
  void remove_demand(const DemandId& id) { demands_.erase(id); }

  /// Takes the counts of a demand that will not be answered out of the requester's record.
  void withdraw_counts(const DemandId& id);

  void require_full_rank() { required_ranks_ = full_ranks_; }
  void set_partial_source(std::shared_ptr<const SliceSource> source) { partial_source_ = std::move(source); }

  /// Returns whether the partial source holds enough combinations that the requester has not been sent.
  [[nodiscard]] bool can_answer_partially(const PendingDemand& pending) const;

  /// Returns the maximum over requesters, never the sum. It does not decrease.
  [[nodiscard]] const StripeCounts& get_required_ranks() const { return required_ranks_; }

  /// Returns the minimum over all demands so far.
  [[nodiscard]] size_t get_queue_position() const { return queue_position_; }
  [[nodiscard]] const std::shared_ptr<const SliceSource>& get_partial_source() const {
    return partial_source_;
  }
  [[nodiscard]] const std::map<DemandId, PendingDemand>& get_demands() const { return demands_; }
  [[nodiscard]] const std::shared_ptr<const Manifest>& get_manifest() const { return manifest_; }

 private:
  using CumulativeCounts = std::array<uint32_t, kStripeCount>;

  std::shared_ptr<const Manifest> manifest_;
  StripeCounts full_ranks_;
  StripeCounts required_ranks_{};
  size_t queue_position_ = SIZE_MAX;
  std::shared_ptr<const SliceSource> partial_source_;
  std::map<DemandId, PendingDemand> demands_;

  /// Slices answered from a partial source or pending. Two faces of one client share a record, because they
  /// feed one decoder.
  std::map<NodeId, CumulativeCounts> requester_counts_;
};

enum class DemandOutcome : uint8_t { kAnswered, kWithdrawn };

/// Holds the entries and counts their demands per face and per client address. The forwarder applies limits.
class Pit {
 public:
  using EntryMap = std::map<GenerationKey, PitEntry>;

  /// Creates the entry if it is absent.
  const PendingDemand& add_demand(const Demand& demand, const std::shared_ptr<const Manifest>& manifest);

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

  /// Returns how many faces of the address have demands.
  [[nodiscard]] size_t get_face_count(const IpAddress& client_address) const;

  /// Returns the face that all demands belong to, if there is one.
  [[nodiscard]] std::optional<WorkerFaceId> find_only_waiting_face() const {
    return face_demands_.size() == 1 ? std::optional(face_demands_.begin()->first) : std::nullopt;
  }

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
  size_t demand_count_ = 0;
};

}  // namespace rankcast
