// The routing part of a daemon's status.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "routing/catalog.hpp"
#include "routing/distance_vector.hpp"

namespace rankcast {

nlohmann::json make_routing_status(const FaceTable& faces, const NeighborTable& neighbors,
                                   const DistanceVector& routes, const Catalog& catalog);

}  // namespace rankcast
