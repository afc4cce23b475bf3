#include "library/path_syntax.hpp"

#include <ranges>

#include "config/units.hpp"
#include "content/name.hpp"
#include "library/exception.hpp"
#include "mirror/http_mirror.hpp"
#include "runtime/address_resolution.hpp"
#include "runtime/platform.hpp"

namespace rankcast::client {
namespace {

void parse_path_field(std::string_view field, Path& path) {
  if (field == "backup" || field == "pinned") {
    (field == "backup" ? path.is_backup : path.is_pinned) = true;
    return;
  }
  const size_t separator = field.find('=');
  if (separator == std::string_view::npos || is_mirror_url(field)) {
    path.routers.emplace_back(field);
    return;
  }
  const std::string_view key = trim_text(field.substr(0, separator));
  const std::string_view value = trim_text(field.substr(separator + 1));
  check_argument(!value.empty(), "the path option '{}' has no value", key);
  if (key == "interface" && path.interface_name.empty()) {
    path.interface_name = value;
  } else if (key == "source" && path.source_address.empty()) {
    path.source_address = value;
  } else if (key == "budget" && !path.budget_bytes) {
    path.budget_bytes = unwrap_result(parse_size(value));
  } else if (key == "cache" && path.router_cache_path.empty()) {
    path.router_cache_path = value;
  } else if (key == "label" && path.label.empty()) {
    path.label = value;
  } else {
    check_argument(false,
                   "the path option '{}' is unknown or repeated; the options are interface=NAME, source=IP, "
                   "budget=SIZE, cache=FILE, label=TEXT, backup and pinned",
                   key);
  }
}

}  // namespace

Path parse_path(std::string_view text) {
  Path path;
  for (const auto field : std::views::split(text, ',')) {
    parse_path_field(trim_text({field.begin(), field.end()}), path);
  }
  if (path.label.empty()) path.label = trim_text(text);
  validate_path(path);
  return path;
}

bool is_mirror_path(const Path& path) { return !path.routers.empty() && is_mirror_url(path.routers.front()); }

void validate_path(const Path& path) {
  check_argument(!path.routers.empty() && path.routers.size() <= kMaxRoutersPerPath,
                 "a path needs 1 to {} router addresses, but has {}", kMaxRoutersPerPath,
                 path.routers.size());
  const size_t max_name_bytes = get_platform().get_max_interface_name_bytes();
  check_argument(path.interface_name.size() <= max_name_bytes, "the interface name '{}' exceeds {} bytes",
                 path.interface_name, max_name_bytes);
  std::optional<IpAddress> source;
  if (!path.source_address.empty()) source = unwrap_result(parse_ip_address(path.source_address));
  if (std::ranges::any_of(path.routers, is_mirror_url)) {
    check_argument(path.routers.size() == 1, "a mirror needs a path of its own, without other addresses");
    unwrap_result(parse_mirror_url(path.routers.front()));
    return;
  }
  for (const std::string& router : path.routers) {
    const HostAndPort host_and_port = unwrap_result(parse_host_and_port(router));
    check_argument(host_and_port.port != 0, "the router address {} has port 0", router);
    const auto address = parse_ip_address(host_and_port.host);
    check_argument(!source || !address || source->is_ipv4() == address->is_ipv4(),
                   "the source address {} and the router {} differ in their IP version", path.source_address,
                   router);
  }
}

}  // namespace rankcast::client
