#include "proxy/proxy_client.hpp"

#include "proxy/tunnel_socket.hpp"

namespace rankcast {
namespace {

constexpr int kMinServerErrorStatus = 500;

}  // namespace

std::string ProxyClient::describe_error(uint16_t socket_index) const {
  const auto link = links_.find(socket_index);
  return link == links_.end() ? settings_.error_message : link->second.error_message;
}

bool ProxyClient::is_used_for(const SocketAddress& remote, const std::string& host) const {
  return settings_.is_used_for(host.empty() ? remote.ip.to_string() : host);
}

std::unique_ptr<StreamSocket> ProxyClient::open_tunnel(TimePoint now, const NetworkPath& path,
                                                       const std::string& host,
                                                       const SocketConnector& connect_socket) {
  Link& link = links_[path.socket_index];
  lookup_.update_addresses(now, link.has_failed);
  const HostLookup::Addresses& addresses = lookup_.get_addresses();
  if (!addresses || addresses->empty()) {
    set_error(link, addresses ? "has no address yet" : "has no address: " + addresses.error().message);
    link.has_failed = true;
    return nullptr;
  }
  Backoff& backoff = link.backoffs[path.remote];
  if (now < backoff.end_time || !rate_limiter_.take_token(now, kMaxTunnelsPerSecond)) return nullptr;
  backoff.end_time = now + apply_doublings(kMinRetryDelay, backoff.attempt_count++, kMaxRetryDoublings);

  const std::string target =
      host.empty() ? path.remote.to_string() : fmt::format("{}:{}", host, path.remote.port);
  const bool had_failed = std::exchange(link.has_failed, true);
  if (had_failed && backoff.attempt_count > 1) ++link.address_index;
  // The cause of an earlier failure says more than the absence of this response.
  if (backoff.attempt_count == 1 && (link.error_message.empty() || link.backoffs.size() == 1))
    set_error(link, fmt::format("has not answered CONNECT {}", target));
  for (size_t count = 0; count < addresses->size(); ++count, ++link.address_index) {
    std::unique_ptr<StreamSocket> socket =
        connect_socket((*addresses)[link.address_index % addresses->size()]);
    if (!socket) continue;
    return make_tunnel_socket(
        std::move(socket), *settings_.proxy,
        target,  // NOLINT(*-optional-access): is_used_for() has checked it.
        {.handle_response = [this, &link,
                             target](const Result<int>& status) { handle_response(link, target, status); },
         .handle_input = [&backoff] { backoff = {}; }});
  }
  set_error(link, "is unreachable");
  return nullptr;
}

void ProxyClient::handle_response(Link& link, const std::string& target, const Result<int>& status) const {
  if (!status) {
    set_error(link, status.error().message);
    return;
  }
  link.has_failed = *status >= kMinServerErrorStatus;
  link.error_message = is_success_status(*status)
                           ? ""
                           : describe_tunnel_refusal(settings_.proxy.value_or(HttpProxy{}), target, *status);
}

void ProxyClient::set_error(Link& link, std::string_view cause) const {
  link.error_message = fmt::format("the proxy {} {}", settings_.proxy.value_or(HttpProxy{}).address, cause);
}

}  // namespace rankcast
