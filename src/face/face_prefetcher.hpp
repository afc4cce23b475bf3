// Loads the state of several faces into the CPU cache at once. Their slices evict it between two bursts, and
// one face's cache misses depend on each other (journal/contended-router-cost.md).
#pragma once

#include "face/face_registry.hpp"

namespace rankcast {

class FacePrefetcher {
 public:
  void add_face(const Face& face);

  /// Loads what the added faces need to handle a Control packet or to send a burst, and forgets them.
  void prefetch_sessions();

  /// The same two steps for a scan that only reads the counts of each face.
  void add_face_info(const Face& face);
  void prefetch_counts();

 private:
  std::vector<const Face*> faces_;
};

}  // namespace rankcast
