#include "forwarder/router_context.hpp"

namespace rankcast {
namespace {

/// Bounds the work per generation, and the Interests of a search, at a router with hundreds of children.
constexpr size_t kMaxDetourFaces = 16;

}  // namespace

std::span<const FaceId> RouterContext::get_detour_faces() const {
  const std::span faces = routing_->get_peer_group().get_router_faces();
  return faces.first(std::min(faces.size(), kMaxDetourFaces));
}

std::optional<HolderPath> RouterContext::find_holder(const GenerationKey& key) const {
  const auto [owner, successor] = routing_->get_peer_group().find_holders(key);
  // A neighbor on the path to the owner waits for the generation only if the owner lacks it.
  const auto* holder = owner != nullptr && find_level_limit(key, owner->face_id) ? owner : successor;
  if (holder == nullptr) return std::nullopt;
  return HolderPath{holder->face_id, holder->hop_count, owner == nullptr};
}

bool RouterContext::is_peer(FaceId face_id) const {
  return std::ranges::count(routing_->get_peer_group().get_members(), face_id,
                            &PeerGroup::MemberRoute::face_id) > 0;
}

std::optional<WaitLevel> RouterContext::find_level_limit(const GenerationKey& key, FaceId face_id) const {
  const auto entry = pit_->get_entries().find(key);
  if (entry == pit_->get_entries().end()) return WaitLevel{};
  if (entry->second.has_demand({0, face_id})) return std::nullopt;
  return entry->second.get_detour_level();
}

bool RouterContext::has_relayed_demand(const GenerationKey& key) const {
  const auto entry = pit_->get_entries().find(key);
  return entry != pit_->get_entries().end() &&
         std::ranges::any_of(entry->second.get_demands(),
                             [](const auto& item) { return item.second.demand.interest.is_relayed; });
}

uint64_t RouterContext::get_cache_size() const {
  const uint64_t disk_bytes = disk_cache_ == nullptr ? 0 : disk_cache_->get_slot_count() * kGenerationBytes;
  return std::max(store_->get_budget().get_capacity_bytes(), disk_bytes);
}

bool RouterContext::has_content(const ContentId& content_id) const {
  return store_->has_content(content_id) || (disk_cache_ != nullptr && disk_cache_->has_content(content_id));
}

GenerationSet RouterContext::list_cached_generations(const ContentId& content_id) const {
  return disk_cache_ != nullptr && disk_cache_->is_responding() ? disk_cache_->get_generations(content_id)
                                                                : store_->get_generations(content_id);
}

}  // namespace rankcast
