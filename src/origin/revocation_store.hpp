// Keeps every revocation in the origin's store, from which the network learns it again after any restart.
#pragma once

#include "control_plane/routing_agent.hpp"
#include "origin/record_writer.hpp"

namespace rankcast {

class RevocationStore {
 public:
  /// Applies the revocations in `loaded`.
  RevocationStore(const StoreRecords& loaded, const FaceTable& faces, RoutingAgent& routing,
                  RecordWriter& writer);

  /// Verifies, applies and stores an operator's revocation. `handle_result` gets success once it is durable.
  void revoke_node(const NodeRevocation& revocation,
                   const std::function<void(const Result<>&)>& handle_result);

 private:
  const FaceTable* faces_;
  RoutingAgent* routing_;
  RecordWriter* writer_;
};

}  // namespace rankcast
