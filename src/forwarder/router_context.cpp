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

std::optional<OwnerPath> RouterContext::find_owner(const GenerationKey& key) const {
  const PeerGroup::MemberRoute* owner = routing_->get_peer_group().find_owner(key);
  if (owner == nullptr) return std::nullopt;
  return OwnerPath{owner->face_id, owner->hop_count};
}

std::optional<WaitLevel> RouterContext::find_level_limit(const GenerationKey& key, FaceId face_id) const {
  const auto entry = pit_->get_entries().find(key);
  if (entry == pit_->get_entries().end()) return WaitLevel{};
  if (entry->second.has_demand({0, face_id})) return std::nullopt;
  return entry->second.get_detour_level();
}

uint64_t RouterContext::get_cache_size() const {
  const uint64_t disk_bytes = disk_cache_ == nullptr ? 0 : disk_cache_->get_slot_count() * kGenerationBytes;
  return std::max(store_->get_budget().get_capacity_bytes(), disk_bytes);
}

bool RouterContext::has_content(const ContentId& content_id) const {
  return store_->has_content(content_id) || (disk_cache_ != nullptr && disk_cache_->has_content(content_id));
}

}  // namespace rankcast
