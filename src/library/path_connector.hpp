// Gives each path of a FetchNode a socket and numeric router addresses, and renews both while the path is
// stalled. It runs on the thread of its event loop.
#pragma once

#include <mutex>

#include "client/fetch_node.hpp"
#include "proxy/proxy_client.hpp"
#include "rankcast/fetch.hpp"
#include "runtime/node_loop.hpp"

namespace rankcast::client {

class PathConnector {
 public:
  PathConnector(NodeLoop& loop, FetchNode& node, const ProxyClient& proxy);
  PathConnector(const PathConnector&) = delete;
  PathConnector& operator=(const PathConnector&) = delete;
  ~PathConnector();

  /// `path` has passed validate_path(). It is added even if its socket cannot be opened, which is the error.
  Result<> add_path(const Path& path);
  void remove_path(PathIndex index);

  /// Writes the good routers of each path to its file, if they have changed.
  void remember_routers();

 private:
  using LookupResult = Result<std::vector<SocketAddress>>;

  /// Each router has its own lookup, so that a name without an answer does not delay the others.
  struct RouterLookup {
    std::vector<SocketAddress> addresses;    ///< Of the last successful lookup.
    std::string error_message;               ///< Of the last lookup, if it has failed.
    TimePoint next_time = TimePoint::min();  ///< The earliest next lookup. kNoDeadline while one is running.
  };

  struct Connection {
    Path path;
    std::optional<uint16_t> socket_index;
    unsigned interface_index = 0;       ///< Changes if the interface is created again, as a USB tether is.
    std::vector<RouterLookup> lookups;  ///< One for each of `path.routers`.
    std::vector<SocketAddress> remembered_routers;  ///< As in the file.
    TimePoint order_deadline;  ///< Until then, no router is used before those that precede it are resolved.
    bool has_new_addresses = false;       ///< The node does not know them yet.
    TimePoint rebind_time = kNoDeadline;  ///< Of the last change of the port, or the start of the stall.
    Duration rebind_delay{};
    bool is_removed = false;

    [[nodiscard]] std::vector<SocketAddress> list_addresses() const;
  };

  /// A DNS lookup cannot be interrupted, so its thread can outlive the connector.
  struct SharedOwner {
    std::mutex mutex;
    PathConnector* connector = nullptr;
  };

  Result<> update_connection(TimePoint now, PathIndex index);
  void update_source_port(TimePoint now, PathIndex index);
  Result<> open_socket(PathIndex index);
  void close_socket(PathIndex index);
  void start_lookup(PathIndex index, size_t router_index);
  void record_lookup(PathIndex index, size_t router_index, const LookupResult& result);
  void set_addresses(PathIndex index, size_t router_index, const std::vector<SocketAddress>& addresses);

  /// Gives a router without an address a placeholder, if the proxy can resolve its name.
  void add_placeholder(PathIndex index, size_t router_index);
  void update_routers(TimePoint now, PathIndex index);

  NodeLoop* loop_;
  FetchNode* node_;
  const ProxyClient* proxy_;
  std::vector<Connection> connections_;
  std::shared_ptr<SharedOwner> owner_ = std::make_shared<SharedOwner>();
};

}  // namespace rankcast::client
