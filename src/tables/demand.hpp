// An Interest that missed the cache, as the PIT records it.
#pragma once

#include "base/address.hpp"
#include "consumer/forwarding_context.hpp"

namespace rankcast {

/// The worker index in the IDs of the router's own demands.
inline constexpr size_t kLocalWorkerIndex = SIZE_MAX;

/// Identifies a face among those of all workers.
struct WorkerFaceId {
  size_t worker_index = 0;
  FaceId face_id{};
  auto operator<=>(const WorkerFaceId&) const = default;
};

struct DemandId {
  WorkerFaceId face;

  /// Increases with each demand of the worker. A RequestId can be reused while its reply is in a mailbox.
  uint64_t serial_number = 0;
  RequestId request_id{};
  auto operator<=>(const DemandId&) const = default;
};

struct Demand {
  DemandId id;
  Interest interest;
  NodeId requester{};                       ///< Equal for all faces of one neighbor.
  std::optional<IpAddress> client_address;  ///< nullopt for an authenticated neighbor and the router itself.

  /// No Interest waits for that of a client or of the router itself, so they have the highest level.
  [[nodiscard]] WaitLevel get_level() const {
    return client_address || id.face.worker_index == kLocalWorkerIndex ? WaitLevel{}
                                                                       : get_wait_level(interest);
  }
  [[nodiscard]] bool is_detour() const { return !client_address && interest.detour_budget > 0; }
};

}  // namespace rankcast
