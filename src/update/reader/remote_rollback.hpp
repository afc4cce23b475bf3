// Finds and fetches the rollback deltas that lead from an installed version to the one to install. See
// tree/rollback_delta.hpp and tree/waypoint.hpp.
#pragma once

#include "tree/waypoint.hpp"
#include "update/reader/frame_fetcher.hpp"

namespace rankcast {

/// One published delta. It can be unpublished at any time.
struct RollbackDelta {
  Pack pack;
  Pack raw_pack;
  std::optional<TreeFooter> footer;

  /// Its files are those of its target, and its retired files the other paths of its source.
  std::optional<TreeIndex> index;
};

struct RollbackRoute {
  std::vector<const RollbackDelta*> deltas;  ///< In the order in which they apply. Each has its index.

  /// Set if the deltas end at this base of the target, and not at the target.
  std::optional<VersionIdentity> base;
};

enum class LookupKind : uint8_t {
  kOptional,  ///< The record only saves a download, so a failure counts as its absence.
  kRequired,  ///< See FetchOutputListener::look_up_required_name().
};

/// Each method starts batches of the FrameFetcher. No optional lookup is repeated.
class RemoteRollback {
 public:
  using DeltaHandler = std::function<void(RollbackDelta*)>;
  using RouteHandler = std::function<void(const std::optional<RollbackRoute>&)>;
  using WaypointHandler = std::function<void(const std::vector<Waypoint>&)>;

  RemoteRollback(const Pack& target, FrameFetcher& fetcher) : target_(&target), fetcher_(&fetcher) {}

  /// `handler` receives the direct delta with its footer, or nullptr.
  void find_delta(const VersionIdentity& installed, const DeltaHandler& handler) {
    find_delta(*target_, installed, handler);
  }

  /// Finds the direct delta, or a route through the bases of `installed`. `target_index` is null for a plain
  /// file.
  void find_route(const VersionIdentity& installed, const TreeIndex* target_index,
                  const RouteHandler& handler);

  /// Finds a route to a base of the target.
  void find_route_to_base(const VersionIdentity& installed, const RouteHandler& handler);

  /// `handler` receives an empty list if the record is missing.
  void fetch_waypoints(const RecordLocation& location, const WaypointHandler& handler,
                       LookupKind kind = LookupKind::kOptional);

  /// `handler` receives nullptr unless `name` is published.
  void look_up_content(const std::string& name,
                       const std::function<void(const std::shared_ptr<const Manifest>&)>& handler,
                       LookupKind kind = LookupKind::kOptional);

 private:
  /// A version to which deltas lead. Its index is either known, or in `index_frame`.
  struct Destination {
    const Pack* pack = nullptr;
    ByteRange index_frame;
    const TreeIndex* index = nullptr;
  };

  struct WaypointRecord {
    Pack pack;
    std::vector<Waypoint> waypoints;
  };

  void find_delta(const Pack& target, const VersionIdentity& source, const DeltaHandler& handler);
  void fetch_delta_index(const Destination& destination, const VersionIdentity& source,
                         const DeltaHandler& handler);
  void extend_route(const RollbackRoute& route, const Destination& destination, const VersionIdentity& source,
                    const RouteHandler& handler);
  void try_bases(std::span<const Waypoint> bases, const VersionIdentity& installed,
                 const RouteHandler& handler);

  const Pack* target_;
  FrameFetcher* fetcher_;

  // By their names.
  std::map<std::string, std::shared_ptr<const Manifest>> contents_;
  std::map<std::string, RollbackDelta> deltas_;
  std::map<std::string, WaypointRecord> records_;
};

}  // namespace rankcast
