#include "control_plane/routing_status.hpp"

#include <fmt/ranges.h>

#include <nlohmann/json.hpp>

#include "names/catalog_replicator.hpp"

namespace rankcast {
namespace {

using nlohmann::json;

std::string format_node_id(NodeId node_id) { return fmt::format("{:016x}", static_cast<uint64_t>(node_id)); }

std::string format_face_address(const FaceTable& faces, FaceId face_id) {
  const FaceInfo* face = faces.find_face(face_id);
  return face == nullptr ? "closed" : face->path.remote.to_string();
}

std::string_view describe_peer_without_routes(const FaceInfo& face) {
  return face.state == FaceState::kConnecting ? describe_handshake_error(face.handshake_error) : "this node";
}

json describe_face(const FaceInfo& face, std::string_view state) {
  const bool has_session = face.state != FaceState::kConnecting;
  return {{"address", face.path.remote.to_string()},
          {"state", state},
          {"role", has_session ? json(to_string(face.remote_role)) : json()},
          {"name", has_session ? json(face.remote_certificate->name) : json()},
          {"node_id", has_session ? json(format_node_id(face.remote_node_id)) : json()},
          {"rtt_ms", has_session ? json(static_cast<double>(face.smoothed_rtt / 10us) / 100) : json()},
          {"bytes_received", face.bytes_received},
          {"bytes_sent", face.bytes_sent}};
}

json describe_neighbors(const FaceTable& faces, const NeighborTable& neighbors) {
  json rows = json::array();
  for (const auto& [face_id, neighbor] : neighbors.get_neighbors()) {
    if (const FaceInfo* face = faces.find_face(face_id))
      rows.push_back(describe_face(*face, to_string(neighbor.state)));
  }
  for (const auto& [address, face_id] : neighbors.get_peers()) {
    const FaceInfo* face = faces.find_face(face_id);
    if (face == nullptr || neighbors.get_neighbors().contains(face_id)) continue;
    rows.push_back(describe_face(*face, describe_peer_without_routes(*face)));
  }
  return rows;
}

json describe_routes(const FaceTable& faces, const DistanceVector& routes, const Catalog& catalog) {
  json rows = json::array();
  for (const NodeId origin_id : routes.list_remote_origins()) {
    const LogState* log = catalog.find_log(origin_id);
    if (log == nullptr) continue;
    const Route& route = routes.get_route(origin_id);
    json next_hops = json::array();
    for (const FaceId face_id : route.next_hops) next_hops.push_back(format_face_address(faces, face_id));
    rows.push_back({{"origin", log->description.label},
                    {"store_id", to_string(log->description.store_id)},
                    {"distance", route.distance},
                    {"next_hops", next_hops}});
  }
  return rows;
}

std::vector<std::string> list_peers_with_error(const FaceTable& faces, const NeighborTable& neighbors,
                                               HandshakeError error) {
  std::vector<std::string> addresses;
  for (const auto& [address, face_id] : neighbors.get_peers()) {
    const FaceInfo* face = faces.find_face(face_id);
    if (face != nullptr && face->state == FaceState::kConnecting && face->handshake_error == error) {
      addresses.push_back(address.to_string());
    }
  }
  return addresses;
}

}  // namespace

std::vector<ServiceError> list_service_errors(const FaceTable& faces, const NeighborTable& neighbors,
                                              const DistanceVector& routes, const Catalog& catalog) {
  std::vector<ServiceError> errors;
  const auto add_refusal_error = [&](HandshakeError error, const char* reason, std::string_view credential) {
    const auto addresses = list_peers_with_error(faces, neighbors, error);
    if (addresses.empty() || !neighbors.get_neighbors().empty()) return;
    errors.push_back({reason, fmt::format("no neighbor is connected, and {} is refused by {}", credential,
                                          fmt::join(addresses, ", "))});
  };
  add_refusal_error(HandshakeError::kWrongNetworkKey, "wrong_network_key",
                    "the root of --identity or --network-key");
  add_refusal_error(HandshakeError::kRevoked, "revoked_identity", "--identity");
  if (!routes.has_reachable_origin()) {
    errors.push_back(
        {"no_route", fmt::format("no route to an origin ({} peers configured, {} neighbors connected)",
                                 neighbors.get_peers().size(), neighbors.get_neighbors().size())});
  }
  if (catalog.has_only_untrusted_publications()) {
    errors.push_back({"untrusted_catalog", "no published name in the catalog is valid under --trust"});
  }
  return errors;
}

json make_routing_status(const FaceTable& faces, const NeighborTable& neighbors, const DistanceVector& routes,
                         const Catalog& catalog) {
  json conflicts = json::array();
  size_t published_name_count = 0;
  for (const std::string& name : catalog.list_names()) {
    std::vector<std::string> content_ids;
    for (const auto& manifest : catalog.get_records(name).list_manifests()) {
      if (catalog.is_trusted(*manifest)) content_ids.push_back(to_string(manifest->content_id));
    }
    if (!content_ids.empty()) ++published_name_count;
    if (content_ids.size() > 1) conflicts.push_back({{"name", name}, {"content_ids", content_ids}});
  }
  const NodeCertificate& certificate = faces.get_options().identity->get_certificate();
  return {{"identity", certificate.name},
          {"revoked_nodes", faces.get_revocations().list_revoked_names()},
          {"neighbors", describe_neighbors(faces, neighbors)},
          {"routes", describe_routes(faces, routes, catalog)},
          {"catalog",
           {{"name_count", published_name_count},
            {"entry_count", catalog.get_entry_count()},
            {"is_synchronized", is_catalog_synchronized(catalog, routes)}}},
          {"conflicts", conflicts}};
}

}  // namespace rankcast
