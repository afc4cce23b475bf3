#include "library/path_connector.hpp"

#include <net/if.h>

#include <thread>

#include "io/address_resolution.hpp"
#include "io/system.hpp"
#include "library/path_syntax.hpp"

namespace rankcast::client {
namespace {

constexpr Duration kRetryInterval = 500ms;
constexpr Duration kLookupRetryDelay = 2s;

bool is_numeric_address(const std::string& router) {
  return parse_ip_address(parse_host_and_port(router)->host).has_value();
}

}  // namespace

PathConnector::PathConnector(EventLoop& loop, FetchNode& node) : loop_(&loop), node_(&node) {
  owner_->connector = this;
  loop.add_periodic_task(kRetryInterval, [this](TimePoint /*now*/) {
    for (PathIndex index = 0; index < connections_.size(); ++index) {
      if (!connections_[index].is_removed) std::ignore = update_connection(index);
    }
  });
}

PathConnector::~PathConnector() {
  const std::scoped_lock lock(owner_->mutex);
  owner_->connector = nullptr;
}

Result<> PathConnector::add_path(const Path& path) {
  connections_.push_back({.path = path});
  return update_connection(node_->add_path({.label = path.label.empty() ? path.routers.front() : path.label,
                                            .is_backup = path.is_backup,
                                            .budget_bytes = path.budget_bytes}));
}

void PathConnector::remove_path(PathIndex index) {
  connections_[index].is_removed = true;
  node_->remove_path(index);
  close_socket(connections_[index]);
}

Result<> PathConnector::update_connection(PathIndex index) {
  Connection& connection = connections_[index];
  const std::string& interface_name = connection.path.interface_name;
  const unsigned interface_index = interface_name.empty() ? 0 : if_nametoindex(interface_name.c_str());
  if (std::exchange(connection.interface_index, interface_index) != interface_index) close_socket(connection);
  if (!connection.socket_index) {
    if (auto result = open_socket(connection); !result) {
      node_->set_path_routers(index, {}, result.error().message);
      return result;
    }
  }
  if (get_current_time() >= connection.lookup_time) start_lookup(index);
  return {};
}

Result<> PathConnector::open_socket(Connection& connection) {
  const IpAddress source = parse_ip_address(connection.path.source_address).value_or(IpAddress{});
  auto socket =
      UdpSocket::open({.local_address = {source}, .interface_name = connection.path.interface_name});
  RANKCAST_RETURN_IF_ERROR(socket);
  connection.socket_index = loop_->add_socket(std::move(*socket));
  connection.routers.clear();
  connection.lookup_time = TimePoint::min();
  return {};
}

void PathConnector::close_socket(Connection& connection) {
  if (connection.socket_index) loop_->remove_socket(*connection.socket_index);
  connection.socket_index.reset();
}

PathConnector::LookupResult PathConnector::resolve_routers(const std::vector<std::string>& routers) {
  LookupResult result;
  for (const std::string& router : routers) {
    if (const auto addresses = resolve_addresses(router)) {
      result.addresses.insert(result.addresses.end(), addresses->begin(), addresses->end());
    } else {
      result.error_message = addresses.error().message;
    }
  }
  return result;
}

void PathConnector::start_lookup(PathIndex index) {
  connections_[index].lookup_time = kNoDeadline;
  const std::vector<std::string>& routers = connections_[index].path.routers;
  if (std::ranges::all_of(routers, is_numeric_address)) {
    apply_lookup(index, resolve_routers(routers));
    return;
  }
  std::thread([owner = owner_, index, routers] {
    const LookupResult result = resolve_routers(routers);
    const std::scoped_lock lock(owner->mutex);
    if (PathConnector* connector = owner->connector) {
      connector->loop_->post_task(
          [connector, index, result](TimePoint /*now*/) { connector->apply_lookup(index, result); });
    }
  }).detach();
}

void PathConnector::apply_lookup(PathIndex index, const LookupResult& result) {
  Connection& connection = connections_[index];
  if (!connection.socket_index) return;
  if (!result.error_message.empty()) connection.lookup_time = get_current_time() + kLookupRetryDelay;
  const auto source = parse_ip_address(connection.path.source_address);
  // A repeated lookup only appends, so that a reordered or failed answer does not close a working face.
  std::vector<NetworkPath>& routers = connection.routers;
  for (const SocketAddress& address : result.addresses) {
    const NetworkPath router{.remote = address, .socket_index = *connection.socket_index};
    const bool is_reachable = !source || source->is_ipv4() == address.ip.is_ipv4();
    if (is_reachable && routers.size() < kMaxRoutersPerPath && std::ranges::count(routers, router) == 0) {
      routers.push_back(router);
    }
  }
  node_->set_path_routers(
      index, routers,
      result.addresses.empty() ? result.error_message : "no router has the IP version of the source address");
}

}  // namespace rankcast::client
