// The routing part of a daemon's status.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "control_plane/service_error.hpp"
#include "names/catalog.hpp"
#include "routing/distance_vector.hpp"

namespace rankcast {

std::vector<ServiceError> list_service_errors(const FaceTable& faces, const NeighborTable& neighbors,
                                              const DistanceVector& routes, const Catalog& catalog);

nlohmann::json make_routing_status(const FaceTable& faces, const NeighborTable& neighbors,
                                   const DistanceVector& routes, const Catalog& catalog);

}  // namespace rankcast
