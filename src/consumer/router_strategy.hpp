// The strategy of a router. A generation comes from a holder in the peer group, from one next hop, or from a
// detour that measures clearly faster (docs/forwarding.md).
#pragma once

#include "consumer/forwarding_strategy.hpp"

namespace rankcast {

class RouterStrategy final : public ForwardingStrategy {
 public:
  RouterStrategy(NextHopTable& hops, const ForwardingContext& context) : hops_(&hops), context_(&context) {}

  HopList select_hops(TimePoint now, const GenerationFetch& fetch) override;

  /// A quarantined neighbor is no next hop, and select_hops() retries it as a detour.
  NextHop* find_retry_hop(TimePoint /*now*/, ContentFetch& /*content*/, HopSpan /*hops*/) override {
    return nullptr;
  }
  NextHop* find_caching_hop(TimePoint now, const GenerationFetch& fetch) override;
  HopList select_initial_hops(const GenerationFetch& fetch, HopList hops) override;
  HopList select_sources(const GenerationFetch& fetch, HopList hops) override;
  std::optional<WaitLevel> find_wait_level(const GenerationFetch& fetch, FaceId face_id) override;
  std::optional<Nack> find_unreachable_nack(TimePoint now, const GenerationFetch& fetch) override;
  bool needs_window(ContentFetch& content, HopSpan hops) override;
  [[nodiscard]] bool has_competing_requesters() const override { return true; }

  /// The router must instead reject the Interests that it cannot forward.
  bool should_wait_for_silent_hop(TimePoint /*now*/, const GenerationFetch& /*fetch*/) override {
    return false;
  }
  [[nodiscard]] bool should_fill_generations(const ContentFetch& content) const override {
    return context_->should_fill_generations(*content.manifest);
  }
  [[nodiscard]] uint16_t get_weight(const ContentFetch& content, WaitLevel level) const override;
  void update_estimates() override { hops_->decay_idle_waits(); }

 private:
  HopList list_detours(TimePoint now, const GenerationFetch& fetch,
                       const std::function<bool(NextHop*)>& is_useful);
  [[nodiscard]] std::optional<HolderPath> find_holder(const GenerationFetch& fetch) const;

  NextHopTable* hops_;
  const ForwardingContext* context_;
};

}  // namespace rankcast
