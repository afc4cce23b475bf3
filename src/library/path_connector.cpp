#include "library/path_connector.hpp"

#include <ranges>
#include <utility>

#include "library/path_syntax.hpp"
#include "library/router_cache.hpp"
#include "runtime/address_resolution.hpp"
#include "runtime/platform.hpp"

namespace rankcast::client {
namespace {

constexpr Duration kRetryInterval = 500ms;
constexpr Duration kLookupRetryDelay = 2s;
constexpr Duration kRouterCacheInterval = 30s;

/// The stall after which a path changes its source port. The delay doubles, because the replies to the old
/// port are lost, and a handshake must be able to complete at any round-trip time.
constexpr Duration kMinRebindDelay = 1s;
constexpr Duration kMaxRebindDelay = 8s;

bool is_numeric_address(const std::string& router) {
  return parse_ip_address(parse_host_and_port(router)->host).has_value();
}

/// Returns the wildcard address unless the path or the routing policy of its interface needs another.
IpAddress select_source_address(const Path& path, const std::vector<std::vector<SocketAddress>>& routers) {
  if (const Result<IpAddress> address = parse_ip_address(path.source_address)) return *address;
  auto addresses = std::views::join(routers);
  const bool may_use_ipv4 =
      addresses.begin() == addresses.end() ||
      std::ranges::any_of(addresses, [](const SocketAddress& address) { return address.ip.is_ipv4(); });
  if (path.interface_name.empty() || !may_use_ipv4) return {};
  return get_platform().find_source_address(path.interface_name).value_or(IpAddress{});
}

}  // namespace

PathConnector::PathConnector(NodeLoop& loop, FetchNode& node) : loop_(&loop), node_(&node) {
  owner_->connector = this;
  loop.add_periodic_task(kRetryInterval, [this](TimePoint now) {
    for (PathIndex index = 0; index < connections_.size(); ++index) {
      if (!connections_[index].is_removed) std::ignore = update_connection(now, index);
    }
  });
  loop.add_periodic_task(kRouterCacheInterval, [this](TimePoint /*now*/) { remember_routers(); });
}

PathConnector::~PathConnector() {
  const std::scoped_lock lock(owner_->mutex);
  owner_->connector = nullptr;
}

Result<> PathConnector::add_path(const Path& path) {
  connections_.push_back({.path = path});
  connections_.back().addresses.resize(path.routers.size());
  return update_connection(get_current_time(),
                           node_->add_path({.label = path.label.empty() ? path.routers.front() : path.label,
                                            .is_backup = path.is_backup,
                                            .budget_bytes = path.budget_bytes,
                                            .is_pinned = path.is_pinned}));
}

void PathConnector::remove_path(PathIndex index) {
  connections_[index].is_removed = true;
  node_->remove_path(index);
  close_socket(index);
}

Result<> PathConnector::update_connection(TimePoint now, PathIndex index) {
  Connection& connection = connections_[index];
  const std::string& interface_name = connection.path.interface_name;
  const unsigned interface_index =
      interface_name.empty() ? 0 : get_platform().get_interface_index(interface_name);
  if (std::exchange(connection.interface_index, interface_index) != interface_index) close_socket(index);
  if (!connection.socket_index) {
    if (auto result = open_socket(index); !result) {
      node_->set_path_routers(index, {}, result.error().message);
      return result;
    }
  }
  update_source_port(now, index);
  const bool needs_lookup = connection.needs_lookup || node_->get_path_statistics(index).is_stalled;
  if (needs_lookup && now >= connection.lookup_time) start_lookup(index);
  return {};
}

/// A new port gets a new NAT mapping, firewall entry and ECMP route. The sessions migrate to it.
void PathConnector::update_source_port(TimePoint now, PathIndex index) {
  Connection& connection = connections_[index];
  if (!node_->get_path_statistics(index).is_stalled) {
    connection.rebind_time = kNoDeadline;
  } else if (connection.rebind_time == kNoDeadline) {
    connection.rebind_delay = kMinRebindDelay;
    connection.rebind_time = now + connection.rebind_delay;
  } else if (now >= connection.rebind_time) {
    connection.rebind_delay = std::min(2 * connection.rebind_delay, kMaxRebindDelay);
    connection.rebind_time = now + connection.rebind_delay;
    std::ignore = open_socket(index);  // On failure, the path keeps its socket.
  }
}

Result<> PathConnector::open_socket(PathIndex index) {
  Connection& connection = connections_[index];
  const IpAddress source = select_source_address(connection.path, connection.addresses);
  const Result<uint16_t> socket_index =
      loop_->open_socket({source, connection.path.interface_name}, connection.socket_index);
  RANKCAST_RETURN_IF_ERROR(socket_index);
  if (!std::exchange(connection.socket_index, *socket_index)) {
    connection.needs_lookup = true;
    connection.lookup_time = TimePoint::min();
    if (!connection.path.is_pinned) connection.remembered_routers = load_remembered_routers(connection.path);
    node_->set_remembered_routers(index, *connection.socket_index, connection.remembered_routers);
  }
  return {};
}

void PathConnector::close_socket(PathIndex index) {
  Connection& connection = connections_[index];
  if (connection.socket_index) loop_->remove_socket(*connection.socket_index);
  connection.socket_index.reset();
  node_->set_remembered_routers(index, 0, {});
}

void PathConnector::remember_routers() {
  for (PathIndex index = 0; index < connections_.size(); ++index) {
    Connection& connection = connections_[index];
    const std::vector<SocketAddress> routers = node_->list_good_routers(index);
    if (connection.path.router_cache_path.empty() || routers.empty()) continue;
    if (std::exchange(connection.remembered_routers, routers) != routers)
      store_remembered_routers(connection.path, routers);
  }
}

PathConnector::LookupResult PathConnector::resolve_routers(const std::vector<std::string>& routers) {
  LookupResult result;
  std::ranges::transform(routers, std::back_inserter(result), resolve_addresses);
  return result;
}

void PathConnector::start_lookup(PathIndex index) {
  connections_[index].lookup_time = kNoDeadline;
  const std::vector<std::string>& routers = connections_[index].path.routers;
  if (std::ranges::all_of(routers, is_numeric_address)) {
    apply_lookup(index, resolve_routers(routers));
    return;
  }
  auto run_lookup = [owner = owner_, index, routers] {
    const LookupResult result = resolve_routers(routers);
    const std::scoped_lock lock(owner->mutex);
    if (PathConnector* connector = owner->connector) {
      connector->loop_->post_task(
          [connector, index, result](TimePoint /*now*/) { connector->apply_lookup(index, result); });
    }
  };
  try {
    get_platform().start_thread("rankcast-dns", std::move(run_lookup))->detach();
  } catch (const std::system_error& error) {
    apply_lookup(
        index, {make_error(ErrorCode::kOther, "cannot start a thread for the DNS lookup: {}", error.what())});
  }
}

void PathConnector::apply_lookup(PathIndex index, const LookupResult& result) {
  Connection& connection = connections_[index];
  if (!connection.socket_index) return;
  connection.lookup_time = get_current_time() + kLookupRetryDelay;
  connection.needs_lookup = false;
  std::string error_message = "no router has the IP version of the source address";
  for (size_t router_index = 0; router_index < result.size(); ++router_index) {
    if (result[router_index]) {
      connection.addresses[router_index] = *result[router_index];
      for (const SocketAddress& address : *result[router_index])
        loop_->set_server_name(address, connection.path.routers[router_index]);
    } else {
      connection.needs_lookup = true;
      error_message = result[router_index].error().message;
    }
  }

  const auto source = parse_ip_address(connection.path.source_address);
  std::vector<NetworkPath> routers;
  const auto add_router = [&](const SocketAddress& address) {
    const NetworkPath router{.remote = address, .socket_index = *connection.socket_index};
    const bool is_reachable = !source || source->is_ipv4() == address.ip.is_ipv4();
    if (is_reachable && routers.size() < kMaxRoutersPerPath && std::ranges::count(routers, router) == 0) {
      routers.push_back(router);
    }
  };
  // A DNS server can answer with a changing subset of its addresses, which must not close a working face.
  const PathStatistics statistics = node_->get_path_statistics(index);
  if (statistics.state == rankcast::PathState::kActive && !statistics.is_stalled)
    add_router(statistics.router);
  for (const auto& addresses : connection.addresses) std::ranges::for_each(addresses, add_router);
  node_->set_path_routers(index, routers, std::move(error_message));
}

}  // namespace rankcast::client
