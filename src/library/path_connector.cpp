#include "library/path_connector.hpp"

#include <utility>

#include "client/endpoint.hpp"
#include "library/path_syntax.hpp"
#include "library/router_cache.hpp"
#include "mirror/http_mirror.hpp"
#include "runtime/address_resolution.hpp"
#include "runtime/platform.hpp"

namespace rankcast::client {
namespace {

constexpr Duration kRetryInterval = 500ms;
constexpr Duration kLookupRetryDelay = 2s;

/// A path starts with its first router, so a later address waits this long for the lookups before it.
constexpr Duration kLookupOrderTime = 250ms;
constexpr Duration kRouterCacheInterval = 30s;

/// The stall after which a path changes its source port. The delay doubles, because the replies to the old
/// port are lost, and a handshake must be able to complete before the round-trip time is known.
constexpr Duration kMinRebindDelay = 1s;
constexpr Duration kMaxRebindDelay = 8s;

bool is_numeric_address(const std::string& router) {
  return parse_ip_address(parse_host_and_port(router)->host).has_value();
}

/// Returns the wildcard address unless the path or the routing policy of its interface needs another.
IpAddress select_source_address(const Path& path, std::span<const SocketAddress> addresses) {
  if (const Result<IpAddress> address = parse_ip_address(path.source_address)) return *address;
  const bool may_use_ipv4 =
      addresses.empty() ||
      std::ranges::any_of(addresses, [](const SocketAddress& address) { return address.ip.is_ipv4(); });
  if (path.interface_name.empty() || !may_use_ipv4) return {};
  return get_platform().find_source_address(path.interface_name).value_or(IpAddress{});
}

}  // namespace

std::vector<SocketAddress> PathConnector::Connection::list_addresses() const {
  std::vector<SocketAddress> addresses;
  for (const RouterLookup& lookup : lookups)
    std::ranges::copy(lookup.addresses, std::back_inserter(addresses));
  return addresses;
}

PathConnector::PathConnector(NodeLoop& loop, FetchNode& node, const ProxyClient& proxy)
    : loop_(&loop), node_(&node), proxy_(&proxy) {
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
  PathOptions options{.label = path.label.empty() ? path.routers.front() : path.label,
                      .is_backup = path.is_backup,
                      .budget_bytes = path.budget_bytes,
                      .is_pinned = path.is_pinned};
  if (is_mirror_path(path)) {
    options.mirror = make_http_mirror(*loop_, {*parse_mirror_url(path.routers.front()), path.interface_name,
                                               path.source_address, proxy_->get_settings()});
  } else {
    connections_.back().lookups.resize(path.routers.size());
    options.describe_proxy_error = [this, index = connections_.size() - 1] {
      const std::optional<uint16_t> socket_index = connections_[index].socket_index;
      return socket_index ? proxy_->describe_error(*socket_index) : "";
    };
  }
  const PathIndex index = node_->add_path(std::move(options));
  if (!is_mirror_path(path)) return update_connection(get_current_time(), index);
  if (path.interface_name.empty() && path.source_address.empty()) return {};
  // A mirror opens its own sockets, so this one only shows whether the interface or address exists.
  return loop_
      ->open_socket({select_source_address(path, {}), path.source_address.empty() ? path.interface_name : ""},
                    std::nullopt)
      .map([this](uint16_t socket_index) { loop_->remove_socket(socket_index); });
}

void PathConnector::remove_path(PathIndex index) {
  connections_[index].is_removed = true;
  node_->remove_path(index);
  close_socket(index);
}

Result<> PathConnector::update_connection(TimePoint now, PathIndex index) {
  Connection& connection = connections_[index];
  if (connection.lookups.empty()) return {};  // A mirror opens its own sockets.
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
  const bool is_stalled = node_->get_path_statistics(index).is_stalled;
  for (size_t router_index = 0; router_index < connection.lookups.size(); ++router_index) {
    const RouterLookup& lookup = connection.lookups[router_index];
    const bool needs_lookup =
        is_stalled || lookup.next_time == TimePoint::min() || !lookup.error_message.empty();
    if (needs_lookup && now >= lookup.next_time) start_lookup(index, router_index);
    // A firewall can drop DNS queries, and a resolver then fails only after many seconds.
    if (now >= connection.order_deadline) add_placeholder(index, router_index);
  }
  update_routers(now, index);
  return {};
}

/// A new port gets a new NAT mapping, firewall entry and ECMP route. The sessions migrate to it.
void PathConnector::update_source_port(TimePoint now, PathIndex index) {
  Connection& connection = connections_[index];
  const PathStatistics statistics = node_->get_path_statistics(index);
  if (!statistics.is_stalled) {
    connection.rebind_time = kNoDeadline;
  } else if (connection.rebind_time == kNoDeadline) {
    connection.rebind_delay = kMinRebindDelay;
    connection.rebind_time = now;
  } else if (now - connection.rebind_time >=
             std::max(connection.rebind_delay, kRenewalRoundTrips * statistics.max_rtt)) {
    connection.rebind_delay = std::min(2 * connection.rebind_delay, kMaxRebindDelay);
    connection.rebind_time = now;
    std::ignore = open_socket(index);  // On failure, the path keeps its socket.
  }
}

Result<> PathConnector::open_socket(PathIndex index) {
  Connection& connection = connections_[index];
  const IpAddress source = select_source_address(connection.path, connection.list_addresses());
  const Result<uint16_t> socket_index =
      loop_->open_socket({source, connection.path.interface_name}, connection.socket_index);
  RANKCAST_RETURN_IF_ERROR(socket_index);
  if (!std::exchange(connection.socket_index, *socket_index)) {
    for (RouterLookup& lookup : connection.lookups) {
      if (lookup.next_time != kNoDeadline) lookup.next_time = TimePoint::min();
    }
    connection.has_new_addresses = true;
    connection.order_deadline = get_current_time() + kLookupOrderTime;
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
    std::vector<SocketAddress> routers = node_->list_good_routers(index);
    std::erase_if(routers, is_placeholder_address);
    if (connection.path.router_cache_path.empty() || routers.empty()) continue;
    if (std::exchange(connection.remembered_routers, routers) != routers)
      store_remembered_routers(connection.path, routers);
  }
}

void PathConnector::start_lookup(PathIndex index, size_t router_index) {
  const std::string& router = connections_[index].path.routers[router_index];
  if (is_numeric_address(router)) {
    record_lookup(index, router_index, resolve_addresses(router));
    return;
  }
  connections_[index].lookups[router_index].next_time = kNoDeadline;
  auto run_lookup = [owner = owner_, index, router_index, router] {
    const LookupResult result = resolve_addresses(router);
    const std::scoped_lock lock(owner->mutex);
    if (PathConnector* connector = owner->connector) {
      connector->loop_->post_task([connector, index, router_index, result](TimePoint now) {
        connector->record_lookup(index, router_index, result);
        connector->update_routers(now, index);
      });
    }
  };
  try {
    get_platform().start_thread("rankcast-dns", std::move(run_lookup))->detach();
  } catch (const std::system_error& error) {
    record_lookup(
        index, router_index,
        make_error(ErrorCode::kOther, "cannot start a thread for the DNS lookup: {}", error.what()));
  }
}

void PathConnector::record_lookup(PathIndex index, size_t router_index, const LookupResult& result) {
  Connection& connection = connections_[index];
  RouterLookup& lookup = connection.lookups[router_index];
  lookup.next_time = get_current_time() + kLookupRetryDelay;
  lookup.error_message = result ? "" : result.error().message;
  connection.has_new_addresses = true;
  result ? set_addresses(index, router_index, *result) : add_placeholder(index, router_index);
}

void PathConnector::set_addresses(PathIndex index, size_t router_index,
                                  const std::vector<SocketAddress>& addresses) {
  Connection& connection = connections_[index];
  connection.lookups[router_index].addresses = addresses;
  connection.has_new_addresses = true;
  for (const SocketAddress& address : addresses)
    loop_->set_server_name(address, connection.path.routers[router_index]);
}

void PathConnector::add_placeholder(PathIndex index, size_t router_index) {
  const Connection& connection = connections_[index];
  if (!connection.lookups[router_index].addresses.empty()) return;
  const HostAndPort router = *parse_host_and_port(connection.path.routers[router_index]);
  if (proxy_->get_settings().is_used_for(router.host))
    set_addresses(index, router_index, {make_placeholder_address(router)});
}

void PathConnector::update_routers(TimePoint now, PathIndex index) {
  Connection& connection = connections_[index];
  if (!connection.socket_index || !connection.has_new_addresses) return;
  const auto is_unanswered = [](const RouterLookup& lookup) {
    return lookup.addresses.empty() && lookup.error_message.empty();
  };
  const auto first_usable = std::ranges::find_if(
      connection.lookups, [](const RouterLookup& lookup) { return !lookup.addresses.empty(); });
  if (now < connection.order_deadline && std::any_of(connection.lookups.begin(), first_usable, is_unanswered))
    return;
  connection.has_new_addresses = false;
  std::string error_message = "no router has the IP version of the source address";
  for (size_t router_index = 0; router_index < connection.lookups.size(); ++router_index) {
    const RouterLookup& lookup = connection.lookups[router_index];
    if (is_unanswered(lookup)) {
      error_message =
          fmt::format("the DNS lookup of {} has no answer yet", connection.path.routers[router_index]);
    } else if (!lookup.error_message.empty()) {
      error_message = lookup.error_message;
    }
  }

  const auto source = parse_ip_address(connection.path.source_address);
  std::vector<NetworkPath> routers;
  const auto add_router = [&](const SocketAddress& address) {
    const NetworkPath router{.remote = address, .socket_index = *connection.socket_index};
    const bool is_reachable =
        !source || source->is_ipv4() == address.ip.is_ipv4() || is_placeholder_address(address);
    if (is_reachable && routers.size() < kMaxRoutersPerPath && std::ranges::count(routers, router) == 0) {
      routers.push_back(router);
    }
  };
  // A DNS server can answer with a changing subset of its addresses, which must not close a working face.
  const PathStatistics statistics = node_->get_path_statistics(index);
  if (statistics.state == rankcast::PathState::kActive && !statistics.is_stalled)
    add_router(statistics.router);
  std::ranges::for_each(connection.list_addresses(), add_router);
  node_->set_path_routers(index, routers, std::move(error_message));
}

}  // namespace rankcast::client
