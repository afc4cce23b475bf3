// The strategy of a node that fetches for itself: a client or an origin. It uses all next hops at once.
#pragma once

#include "consumer/forwarding_strategy.hpp"

namespace rankcast {

class ClientStrategy final : public ForwardingStrategy {
 public:
  explicit ClientStrategy(NextHopTable& hops) : hops_(&hops) {}

  HopList select_hops(TimePoint now, const GenerationFetch& fetch) override;
  NextHop* find_retry_hop(TimePoint now, ContentFetch& content, HopSpan hops) override;
  NextHop* find_caching_hop(TimePoint /*now*/, const GenerationFetch& /*fetch*/) override { return nullptr; }
  HopList select_initial_hops(const GenerationFetch& /*fetch*/, HopList hops) override { return hops; }
  HopList select_sources(const GenerationFetch& /*fetch*/, HopList hops) override { return hops; }
  std::optional<WaitLevel> find_wait_level(const GenerationFetch& fetch, FaceId /*face_id*/) override {
    return WaitLevel{hops_->get_route(*fetch.content).distance, 0};
  }

  /// Further paths can still open.
  std::optional<Nack> find_unreachable_nack(TimePoint /*now*/, const GenerationFetch& /*fetch*/) override {
    return std::nullopt;
  }
  bool needs_window(ContentFetch& /*content*/, HopSpan /*hops*/) override { return true; }
  [[nodiscard]] bool has_competing_requesters() const override { return false; }

  /// A TCP face is silent while it retransmits a segment. Without their requests, the slices behind that
  /// segment would be discarded.
  bool should_wait_for_silent_hop(TimePoint now, const GenerationFetch& fetch) override {
    return select_hops(now, fetch).empty();
  }
  [[nodiscard]] bool should_fill_generations(const ContentFetch& /*content*/) const override { return true; }
  [[nodiscard]] uint16_t get_weight(const ContentFetch& /*content*/, WaitLevel /*level*/) const override {
    return 1;
  }
  void update_estimates() override {}

 private:
  /// Returns the quarantined hops that are not in `hops`, are due for a retry and have an open window.
  HopList list_retry_hops(TimePoint now, ContentFetch& content, HopSpan hops);

  NextHopTable* hops_;
};

}  // namespace rankcast
