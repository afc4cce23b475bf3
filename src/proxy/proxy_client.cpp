#include "proxy/proxy_client.hpp"

#include "proxy/tunnel_socket.hpp"
#include "runtime/platform.hpp"

namespace rankcast {
namespace {

constexpr Duration kLookupInterval = 2s;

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
  update_addresses(now, link.is_unanswered);
  if (!addresses_ || addresses_->empty()) {
    set_error(link, addresses_ ? "has no address yet" : "has no address: " + addresses_.error().message);
    link.is_unanswered = true;
    return nullptr;
  }
  Backoff& backoff = link.backoffs[path.remote];
  if (now < backoff.end_time || !rate_limiter_.take_token(now, kMaxTunnelsPerSecond)) return nullptr;
  backoff.end_time = now + apply_doublings(kMinRetryDelay, backoff.attempt_count++, kMaxRetryDoublings);

  const std::string target =
      host.empty() ? path.remote.to_string() : fmt::format("{}:{}", host, path.remote.port);
  const bool was_unanswered = std::exchange(link.is_unanswered, true);
  if (was_unanswered && backoff.attempt_count > 1) ++link.address_index;
  // The cause of an earlier failure says more than the absence of this response.
  if (backoff.attempt_count == 1 && (link.error_message.empty() || link.backoffs.size() == 1))
    set_error(link, fmt::format("has not answered CONNECT {}", target));
  for (size_t count = 0; count < addresses_->size(); ++count, ++link.address_index) {
    std::unique_ptr<StreamSocket> socket =
        connect_socket((*addresses_)[link.address_index % addresses_->size()]);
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

void ProxyClient::update_addresses(TimePoint now, bool is_outdated) {
  const std::string address = settings_.proxy.value_or(HttpProxy{}).address;
  if (lookup_.valid()) {
    if (lookup_.wait_for(0s) != std::future_status::ready) return;
    if (LookupResult result = lookup_.get(); result || !addresses_ || addresses_->empty())
      addresses_ = std::move(result);
  }
  if (now < next_lookup_time_ || (!is_outdated && next_lookup_time_ != TimePoint::min())) return;
  next_lookup_time_ = now + kLookupInterval;
  if (parse_ip_address(parse_host_and_port(address)->host)) {
    addresses_ = resolve_addresses(address);
    return;
  }
  // A lookup cannot be interrupted, so its thread can outlive this object.
  const auto task =
      std::make_shared<std::packaged_task<LookupResult()>>([address] { return resolve_addresses(address); });
  try {
    std::future<LookupResult> lookup = task->get_future();
    get_platform().start_thread("rankcast-dns", [task] { (*task)(); })->detach();
    lookup_ = std::move(lookup);
  } catch (const std::system_error& error) {
    addresses_ = make_error(ErrorCode::kOther, "cannot start a thread for its lookup: {}", error.what());
  }
}

void ProxyClient::handle_response(Link& link, const std::string& target, const Result<int>& status) const {
  if (!status) {
    set_error(link, status.error().message);
    return;
  }
  link.is_unanswered = false;
  link.error_message = is_success_status(*status)
                           ? ""
                           : describe_tunnel_refusal(settings_.proxy.value_or(HttpProxy{}), target, *status);
}

void ProxyClient::set_error(Link& link, std::string_view cause) const {
  link.error_message = fmt::format("the proxy {} {}", settings_.proxy.value_or(HttpProxy{}).address, cause);
}

}  // namespace rankcast
