#include "runtime/address_resolution.hpp"

#include <algorithm>
#include <charconv>
#include <map>

#include "content/name.hpp"
#include "runtime/platform.hpp"

namespace rankcast {
namespace {

bool is_bracketed(std::string_view text) { return text.starts_with('[') && text.ends_with(']'); }

std::string_view remove_brackets(std::string_view text) {
  return is_bracketed(text) ? text.substr(1, text.size() - 2) : text;
}

bool is_valid_host(std::string_view host) {
  if (is_bracketed(host)) return parse_ip_address(host).has_value();
  // getaddrinfo() would read a truncated address such as 10.1 as 10.0.0.1.
  if (host.find_first_not_of("0123456789.") == std::string_view::npos)
    return parse_ip_address(host).has_value();
  return std::ranges::all_of(host, [](unsigned char character) {
    return std::isalnum(character) != 0 || character == '.' || character == '-' || character == '_';
  });
}

Result<std::vector<SocketAddress>> look_up_host(const HostAndPort& target) {
  const Result<std::vector<IpAddress>> host_addresses = get_platform().look_up_host(target.host);
  RANKCAST_RETURN_IF_ERROR(host_addresses);
  std::vector<SocketAddress> addresses;
  for (const IpAddress& ip : *host_addresses) {
    const SocketAddress address{.ip = ip, .port = target.port};
    if (std::ranges::count(addresses, address) == 0) addresses.push_back(address);
  }
  return addresses;
}

/// With alternating IP versions, a broken one delays the other by one attempt, as in RFC 8305.
std::vector<SocketAddress> sort_addresses(const std::vector<SocketAddress>& addresses) {
  std::map<std::tuple<bool, size_t, bool>, SocketAddress> ordered_addresses;
  size_t ipv4_count = 0;
  size_t ipv6_count = 0;
  for (const SocketAddress& address : addresses) {
    const bool is_ipv6 = !address.ip.is_ipv4();
    ordered_addresses[{!get_platform().has_route(address), (is_ipv6 ? ipv6_count : ipv4_count)++, is_ipv6}] =
        address;
  }
  std::vector<SocketAddress> result;
  result.reserve(addresses.size());
  for (const auto& [key, address] : ordered_addresses) result.push_back(address);
  return result;
}

}  // namespace

Result<HostAndPort> parse_host_and_port(std::string_view text) {
  text = trim_text(text);
  const auto make_syntax_error = [text](std::string_view cause) {
    return make_error(ErrorCode::kInvalidArgument, "invalid address \"{}\": {}", text, cause);
  };
  const size_t colon_index = text.rfind(':');
  if (colon_index == std::string_view::npos || text.ends_with(']'))
    return make_syntax_error("expected HOST:PORT");
  const std::string_view host = text.substr(0, colon_index);
  if (!is_valid_host(host)) {
    return make_syntax_error("HOST must be an IPv4 address, an IPv6 address in brackets or a DNS name");
  }
  HostAndPort result{.host = std::string(remove_brackets(host))};
  const std::string_view port = text.substr(colon_index + 1);
  const auto [end, error] = std::from_chars(port.data(), port.data() + port.size(), result.port);
  if (error != std::errc{} || end != port.data() + port.size())
    return make_syntax_error("PORT must be from 0 to 65535");
  return result;
}

Result<IpAddress> parse_ip_address(std::string_view text) {
  const std::string host(remove_brackets(trim_text(text)));
  if (host.find('\0') == std::string::npos) {
    if (const std::optional<IpAddress> address = get_platform().parse_ip_address(host)) return *address;
  }
  return make_error(ErrorCode::kInvalidArgument, "\"{}\" is not an IPv4 or IPv6 address", text);
}

Result<std::vector<SocketAddress>> resolve_addresses(std::string_view text) {
  const Result<HostAndPort> target = parse_host_and_port(text);
  RANKCAST_RETURN_IF_ERROR(target);
  if (const Result<IpAddress> ip = parse_ip_address(target->host)) {
    return std::vector<SocketAddress>{{.ip = *ip, .port = target->port}};
  }
  return look_up_host(*target).map(sort_addresses);
}

Result<SocketAddress> resolve_address(std::string_view text) {
  return resolve_addresses(text).map(
      [](const std::vector<SocketAddress>& addresses) { return addresses[0]; });
}

}  // namespace rankcast
