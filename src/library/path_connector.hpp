// Gives each path of a FetchNode a socket and numeric router addresses, and renews both while the path is
// stalled. It runs on the thread of its event loop.
#pragma once

#include <mutex>

#include "client/fetch_node.hpp"
#include "rankcast/fetch.hpp"
#include "runtime/node_loop.hpp"

namespace rankcast::client {

class PathConnector {
 public:
  PathConnector(NodeLoop& loop, FetchNode& node);
  PathConnector(const PathConnector&) = delete;
  PathConnector& operator=(const PathConnector&) = delete;
  ~PathConnector();

  /// `path` has passed validate_path(). It is added even if its socket cannot be opened, which is the error.
  Result<> add_path(const Path& path);
  void remove_path(PathIndex index);

  /// Writes the good routers of each path to its file, if they have changed.
  void remember_routers();

 private:
  struct Connection {
    Path path;
    std::optional<uint16_t> socket_index;
    unsigned interface_index = 0;  ///< Changes if the interface is created again, as a USB tether is.
    std::vector<std::vector<SocketAddress>>
        addresses;                                  ///< The last successful lookup of each of `path.routers`.
    std::vector<SocketAddress> remembered_routers;  ///< As in the file.
    TimePoint lookup_time =
        TimePoint::min();  ///< The earliest next lookup. kNoDeadline while one is running.
    TimePoint rebind_time = kNoDeadline;
    Duration rebind_delay{};
    bool needs_lookup = true;  ///< Even if the path is not stalled.
    bool is_removed = false;
  };

  /// One element per router of a path.
  using LookupResult = std::vector<Result<std::vector<SocketAddress>>>;

  /// A DNS lookup cannot be interrupted, so its thread can outlive the connector.
  struct SharedOwner {
    std::mutex mutex;
    PathConnector* connector = nullptr;
  };

  static LookupResult resolve_routers(const std::vector<std::string>& routers);

  Result<> update_connection(TimePoint now, PathIndex index);
  void update_source_port(TimePoint now, PathIndex index);
  Result<> open_socket(PathIndex index);
  void close_socket(PathIndex index);
  void start_lookup(PathIndex index);
  void apply_lookup(PathIndex index, const LookupResult& result);

  NodeLoop* loop_;
  FetchNode* node_;
  std::vector<Connection> connections_;
  std::shared_ptr<SharedOwner> owner_ = std::make_shared<SharedOwner>();
};

}  // namespace rankcast::client
