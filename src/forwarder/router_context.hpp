// Answers the consumer's questions from the PIT, the routing agent and the caches.
#pragma once

#include "consumer/forwarding_context.hpp"
#include "control_plane/routing_agent.hpp"
#include "forwarder/disk_cache.hpp"
#include "tables/admission_queue.hpp"
#include "tables/pit.hpp"

namespace rankcast {

class RouterContext final : public ForwardingContext {
 public:
  /// `disk_cache` is nullptr if the router has none.
  RouterContext(RoutingAgent& routing, const Pit& pit, const AdmissionQueue& admission,
                const ContentStore& store, const DiskCache* disk_cache)
      : routing_(&routing), pit_(&pit), admission_(&admission), store_(&store), disk_cache_(disk_cache) {}

  [[nodiscard]] std::span<const FaceId> get_detour_faces() const override;
  [[nodiscard]] std::optional<HolderPath> find_holder(const GenerationKey& key) const override;
  [[nodiscard]] bool is_peer(FaceId face_id) const override;
  [[nodiscard]] std::optional<WaitLevel> find_level_limit(const GenerationKey& key,
                                                          FaceId face_id) const override;
  [[nodiscard]] bool has_relayed_demand(const GenerationKey& key) const override;
  [[nodiscard]] size_t get_max_fetch_count() const override { return admission_->get_max_admitted_count(); }
  [[nodiscard]] bool has_queued_misses() const override { return admission_->get_queued_count() > 0; }
  [[nodiscard]] uint16_t get_weight(const ContentId& content_id) const override {
    return pit_->get_weights().get_weight(content_id);
  }
  [[nodiscard]] uint16_t get_client_weight(const ContentId& content_id) const override {
    return pit_->get_weights().get_client_weight(content_id);
  }

  /// Rank that nobody has requested pays off only if it stays in a cache.
  [[nodiscard]] bool should_fill_generations(const Manifest& manifest) const override {
    return fits_cache(manifest);
  }
  [[nodiscard]] bool fits_cache(const Manifest& manifest) const {
    return manifest.size_bytes <= get_cache_size();
  }

  /// Returns the bytes of the larger tier.
  [[nodiscard]] uint64_t get_cache_size() const;
  [[nodiscard]] bool is_on_disk(const GenerationKey& key) const {
    return disk_cache_ != nullptr && disk_cache_->is_responding() && disk_cache_->has_generation(key);
  }

  /// Returns whether either cache tier has any generation of the content.
  [[nodiscard]] bool has_content(const ContentId& content_id) const;

  [[nodiscard]] bool is_cached(const GenerationKey& key) const {
    return store_->has_entry(key) || is_on_disk(key);
  }

  /// Returns the generations in the last tier.
  [[nodiscard]] GenerationSet list_cached_generations(const ContentId& content_id) const;

 private:
  RoutingAgent* routing_;
  const Pit* pit_;
  const AdmissionQueue* admission_;
  const ContentStore* store_;
  const DiskCache* disk_cache_;
};

}  // namespace rankcast
