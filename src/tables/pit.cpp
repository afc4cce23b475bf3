#include "tables/pit.hpp"

#include "content/layout.hpp"

namespace rankcast {

PitEntry::PitEntry(std::shared_ptr<const Manifest> manifest, GenerationIndex index)
    : manifest_(std::move(manifest)),
      size_bytes_(ContentLayout(manifest_->size_bytes).get_generation_size(index)),
      is_hash_page_(ContentLayout(manifest_->size_bytes).is_hash_page(index)) {}

const PendingDemand& PitEntry::add_demand(Demand demand, size_t queue_position) {
  queue_position_ = std::min(queue_position_, queue_position);
  if (demand.interest.is_latency_bound) is_latency_bound_ = true;
  if (partial_.ledger.is_full()) demand.interest.verified_only = true;
  if (demand.is_detour()) detour_levels_.insert(demand.get_level());
  const StripeCounts ranks = partial_.ledger.add_demand(demand, get_full_ranks(size_bytes_));
  std::ranges::transform(required_ranks_, ranks, required_ranks_.begin(), std::ranges::max);
  return demands_.try_emplace(demand.id, PendingDemand{demand, ranks}).first->second;
}

void PitEntry::remove_demand(const DemandId& id, DemandOutcome outcome) {
  const Demand demand = demands_.extract(id).mapped().demand;
  if (outcome == DemandOutcome::kWithdrawn) partial_.ledger.withdraw_demand(demand);
  if (demand.is_detour()) detour_levels_.extract(demand.get_level());
}

bool PitEntry::can_answer_partially(const PendingDemand& pending) const {
  return partial_.source && !pending.demand.interest.verified_only &&
         std::ranges::equal(partial_.source->get_ranks(), pending.required_ranks, std::greater_equal{});
}

bool PitEntry::has_demand(const WorkerFaceId& face) const {
  const auto demand = demands_.lower_bound({.face = face});
  return demand != demands_.end() && demand->first.face == face;
}

const PendingDemand& Pit::add_demand(const Demand& demand) {
  const auto entry = entries_.find(demand.interest.key);
  weights_.add_demand(demand);
  auto& demands = face_demands_[demand.id.face];
  demands.emplace(demand.id, entry);
  update_face_load(demand.id.face, demands.size() - 1, demands.size());
  if (demand.client_address) {
    AddressLoad& load = address_loads_[*demand.client_address];
    ++load.demand_count;
    ++load.face_demand_counts[demand.id.face];
  }
  ++demand_count_;
  return entry->second.add_demand(demand, demands.size() - 1);
}

std::optional<GenerationKey> Pit::remove_demand(const DemandId& id, DemandOutcome outcome) {
  const auto face = face_demands_.find(id.face);
  if (face == face_demands_.end()) return std::nullopt;
  const auto node = face->second.extract(id);
  if (node.empty()) return std::nullopt;
  update_face_load(id.face, face->second.size() + 1, face->second.size());
  if (face->second.empty()) face_demands_.erase(face);

  auto& [key, entry] = *node.mapped();
  const Demand& demand = entry.get_demands().at(id).demand;
  weights_.remove_demand(demand);
  if (const std::optional<IpAddress>& address = demand.client_address) {
    AddressLoad& load = address_loads_.at(*address);
    if (--load.face_demand_counts[id.face] == 0) load.face_demand_counts.erase(id.face);
    if (--load.demand_count == 0) address_loads_.erase(*address);
  }
  entry.remove_demand(node.key(), outcome);
  --demand_count_;
  return key;
}

void Pit::remove_entry(const GenerationKey& key) {
  const auto node = entries_.extract(key);
  RANKCAST_ASSERT(node.empty() || node.mapped().get_demands().empty());
}

PitEntry* Pit::find_entry(const GenerationKey& key) {
  const auto found = entries_.find(key);
  return found == entries_.end() ? nullptr : &found->second;
}

size_t Pit::get_demand_count(const WorkerFaceId& face) const {
  const auto found = face_demands_.find(face);
  return found == face_demands_.end() ? 0 : found->second.size();
}

size_t Pit::get_demand_count(const IpAddress& client_address) const {
  const auto found = address_loads_.find(client_address);
  return found == address_loads_.end() ? 0 : found->second.demand_count;
}

size_t Pit::get_face_count(const IpAddress& client_address) const {
  const auto found = address_loads_.find(client_address);
  return found == address_loads_.end() ? 0 : found->second.face_demand_counts.size();
}

std::vector<const Demand*> Pit::list_oldest_demands() const {
  std::vector<const Demand*> oldest_demands;
  oldest_demands.reserve(face_demands_.size());
  for (const auto& [face, demands] : face_demands_) oldest_demands.push_back(find_oldest_demand(face));
  return oldest_demands;
}

const Demand* Pit::find_oldest_demand(const WorkerFaceId& face) const {
  const auto demands = face_demands_.find(face);
  if (demands == face_demands_.end()) return nullptr;
  const auto& [id, entry] = *demands->second.begin();
  return &entry->second.get_demands().at(id).demand;
}

std::optional<GenerationKey> Pit::find_expedited_key(const WorkerFaceId& face) const {
  for (const auto& [id, entry] : face_demands_.at(face)) {
    if (entry->second.is_expedited()) return entry->first;
  }
  return std::nullopt;
}

DemandId Pit::find_heaviest_demand() const {
  return face_demands_.at(faces_by_load_.rbegin()->second).rbegin()->first;
}

void Pit::update_face_load(const WorkerFaceId& face, size_t old_count, size_t new_count) {
  faces_by_load_.erase({old_count, face});
  if (new_count > 0) faces_by_load_.emplace(new_count, face);
}

}  // namespace rankcast
