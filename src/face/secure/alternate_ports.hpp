// Finds another source port for a face whose peer does not answer. The face's own Hellos would keep a stale
// NAT entry alive, and would always take the same ECMP route.
#pragma once

#include "face/face_registry.hpp"

namespace rankcast {

/// The listen socket keeps sending Hellos, and sends them first, so a face uses it wherever it works.
class AlternatePorts {
 public:
  explicit AlternatePorts(FaceRegistry& registry) : registry_(&registry) {}

  /// Returns a path from a new port if one is due. `face` must be sending Hellos.
  std::optional<NetworkPath> open_path(TimePoint now, Face& face, DatagramSink& sink);

  /// Moves `face` to the socket of `path`, if that is its alternate one.
  void handle_challenge(Face& face, const NetworkPath& path) const;

 private:
  struct AlternatePort {
    FaceId face_id{};
    std::optional<uint16_t> socket_index;
    TimePoint open_time = TimePoint::min();
  };

  AlternatePort& find_or_add_port(FaceId face_id);

  FaceRegistry* registry_;
  std::vector<AlternatePort> ports_;
};

}  // namespace rankcast
