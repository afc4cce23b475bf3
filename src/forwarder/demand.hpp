// An Interest that missed the cache, as the PIT records it.
#pragma once

#include "base/address.hpp"
#include "wire/protocol.hpp"

namespace rankcast {

/// Identifies a face among those of all workers.
struct WorkerFaceId {
  size_t worker_index = 0;
  FaceId face_id{};
  auto operator<=>(const WorkerFaceId&) const = default;
};

struct DemandId {
  WorkerFaceId face;

  /// Increases with each miss of the worker. A RequestId can be reused while its reply is in a mailbox.
  uint64_t serial_number = 0;
  RequestId request_id{};
  auto operator<=>(const DemandId&) const = default;
};

struct Demand {
  DemandId id;
  Interest interest;
  NodeId requester{};                       ///< Equal for all faces of one neighbor.
  std::optional<IpAddress> client_address;  ///< nullopt for an authenticated neighbor and the router itself.
};

}  // namespace rankcast
