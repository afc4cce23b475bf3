// The consumer's next hops, and which of them may serve a content.
#pragma once

#include "consumer/consumer.hpp"
#include "consumer/fetch_state.hpp"

namespace rankcast {

class NextHopTable {
 public:
  NextHopTable(FaceTable& faces, ConsumerDelegate& delegate) : faces_(&faces), delegate_(&delegate) {}

  /// Returns nullptr if the face does not exist.
  NextHop* find_or_add_hop(FaceId face_id);
  [[nodiscard]] const NextHop* find_hop(FaceId face_id) const;

  /// Returns how many generations are active while all hops deliver at their full rates.
  [[nodiscard]] size_t estimate_generations_in_flight() const;

  /// Copies the state of every hop's face, and removes the hops whose faces are gone.
  void refresh_hops();

  /// Recomputes each hop's `oldest_wait`.
  void update_waits(TimePoint now, const std::map<uint64_t, OutstandingRequest>& requests);

  /// Lowers the `mean_wait` of the hops without requests, so that they are tried again after a few seconds.
  void decay_idle_waits();

  const Route& get_route(ContentFetch& content);
  bool is_next_hop(ContentFetch& content, FaceId face_id) {
    return std::ranges::count(get_route(content).next_hops, face_id) > 0;
  }

  /// Returns the next hops that are up and have not rejected the content. Quarantined hops are returned only
  /// if there is no other: their slices are still verified, and a rarely faulty router is better than none.
  HopList list_usable_hops(TimePoint now, ContentFetch& content);

  /// Also omits the hops that have rejected the generation.
  HopList list_usable_hops(TimePoint now, const GenerationFetch& fetch);

 private:
  void refresh_hop(NextHop& hop, const FaceInfo& info) const;

  FaceTable* faces_;
  ConsumerDelegate* delegate_;
  std::map<FaceId, NextHop> hops_;
};

}  // namespace rankcast
