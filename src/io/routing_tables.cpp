#include "io/routing_tables.hpp"

#include <ifaddrs.h>
#include <linux/fib_rules.h>
#include <linux/rtnetlink.h>
#include <net/if.h>

#include <bit>
#include <functional>
#include <map>
#include <memory>

#include "base/bytes.hpp"
#include "io/file_descriptor.hpp"
#include "io/native_address.hpp"

namespace rankcast {
namespace {

/// The kernel fills a dump's datagrams up to this size.
constexpr size_t kNetlinkBufferBytes = 32'768;

/// The shortest private prefixes are 10.0.0.0/8 and fc00::/7.
constexpr uint8_t kMaxInternetPrefixLength = 6;

/// Multicast and reserved addresses start here, and in IPv6 also the local ones.
constexpr uint8_t kFirstSpecialAddressByte = 224;

/// Returns zeros for the part that `bytes` lacks.
template <class Value>
Value read_native_value(ByteSpan bytes) {
  Value value{};
  std::copy_n(bytes.begin(), std::min(bytes.size(), sizeof value), reinterpret_cast<uint8_t*>(&value));
  return value;
}

/// Messages, attributes and next hops all start with a header that has their length, and are aligned alike.
template <class Header, class Length>
void visit_netlink_items(ByteSpan bytes, Length Header::* length_field, const auto& visit) {
  while (bytes.size() >= sizeof(Header)) {
    const auto header = read_native_value<Header>(bytes);
    const size_t length = header.*length_field;
    if (length < sizeof header || length > bytes.size()) return;
    visit(header, bytes.first(length).subspan(sizeof header));
    bytes = bytes.subspan(std::min<size_t>(NLMSG_ALIGN(length), bytes.size()));
  }
}

/// A route or a rule. fib_rule_hdr has the layout of rtmsg.
struct RoutingEntry {
  rtmsg header{};
  std::map<uint16_t, ByteSpan> attributes;

  template <class Value>
  [[nodiscard]] Value get_attribute(uint16_t type) const {
    return attributes.contains(type) ? read_native_value<Value>(attributes.at(type)) : Value{};
  }
};

/// Skips the routes with a prefix above kMaxInternetPrefixLength.
void dump_routing_entries(uint16_t request_type, uint8_t family,
                          const std::function<void(const RoutingEntry&)>& visit) {
  const FileDescriptor socket(::socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC, NETLINK_ROUTE));
  const struct {
    nlmsghdr header;
    rtmsg body;
  } request{
      {.nlmsg_len = sizeof request, .nlmsg_type = request_type, .nlmsg_flags = NLM_F_REQUEST | NLM_F_DUMP},
      {.rtm_family = family}};
  bool is_finished = ::send(socket.get(), &request, sizeof request, 0) < 0;
  const auto handle_message = [&](const nlmsghdr& header, ByteSpan body) {
    is_finished |= header.nlmsg_type == NLMSG_DONE || header.nlmsg_type == NLMSG_ERROR;
    if (is_finished || body.size() < sizeof(rtmsg)) return;
    RoutingEntry entry{.header = read_native_value<rtmsg>(body)};
    if (request_type == RTM_GETROUTE && entry.header.rtm_dst_len > kMaxInternetPrefixLength) return;
    visit_netlink_items(
        body.subspan(sizeof(rtmsg)), &rtattr::rta_len,
        [&](const rtattr& attribute, ByteSpan value) { entry.attributes[attribute.rta_type] = value; });
    // Without a module for the family, the kernel dumps all families.
    if (entry.header.rtm_family == family) visit(entry);
  };
  for (Bytes buffer(kNetlinkBufferBytes); !is_finished;) {
    const ssize_t size_bytes = TEMP_FAILURE_RETRY(::recv(socket.get(), buffer.data(), buffer.size(), 0));
    if (size_bytes <= 0) return;
    visit_netlink_items(ByteSpan(buffer).first(size_bytes), &nlmsghdr::nlmsg_len, handle_message);
  }
}

/// Returns the tables in which each interface, by its index, has a route to the Internet.
std::map<unsigned, std::set<uint32_t>> find_internet_tables(uint8_t family) {
  std::map<unsigned, std::set<uint32_t>> tables;
  dump_routing_entries(RTM_GETROUTE, family, [&](const RoutingEntry& route) {
    if (route.header.rtm_type != RTN_UNICAST ||
        route.get_attribute<uint8_t>(RTA_DST) >= kFirstSpecialAddressByte)
      return;
    const auto table = route.get_attribute<uint32_t>(RTA_TABLE);
    if (route.attributes.contains(RTA_OIF)) tables[route.get_attribute<unsigned>(RTA_OIF)].insert(table);
    if (!route.attributes.contains(RTA_MULTIPATH)) return;
    visit_netlink_items(
        route.attributes.at(RTA_MULTIPATH), &rtnexthop::rtnh_len,
        [&](const rtnexthop& hop, ByteSpan /*attributes*/) { tables[hop.rtnh_ifindex].insert(table); });
  });
  return tables;
}

std::vector<in_addr> list_ipv4_addresses(const std::string& interface_name) {
  ifaddrs* first_entry = nullptr;
  if (::getifaddrs(&first_entry) != 0) return {};
  const std::unique_ptr<ifaddrs, void (*)(ifaddrs*)> entries(first_entry, ::freeifaddrs);
  std::vector<in_addr> addresses;
  for (const ifaddrs* entry = first_entry; entry != nullptr; entry = entry->ifa_next) {
    if (entry->ifa_name == interface_name && entry->ifa_addr != nullptr &&
        entry->ifa_addr->sa_family == AF_INET)
      addresses.push_back(reinterpret_cast<const sockaddr_in*>(entry->ifa_addr)->sin_addr);
  }
  return addresses;
}

}  // namespace

std::set<std::string> list_routed_interfaces() {
  std::set<std::string> names;
  for (const uint8_t family : {AF_INET, AF_INET6}) {
    for (const auto& [interface_index, tables] : find_internet_tables(family)) {
      if (std::array<char, IF_NAMESIZE> name{}; ::if_indextoname(interface_index, name.data()) != nullptr)
        names.insert(name.data());
    }
  }
  names.erase("lo");
  return names;
}

std::optional<IpAddress> find_policy_source_address(const std::string& interface_name) {
  const std::set<uint32_t> tables = find_internet_tables(AF_INET)[::if_nametoindex(interface_name.c_str())];
  if (tables.empty() || tables.contains(RT_TABLE_MAIN)) return std::nullopt;
  const std::vector<in_addr> addresses = list_ipv4_addresses(interface_name);
  std::optional<IpAddress> source_address;
  bool has_rule_for_any_source = false;
  dump_routing_entries(RTM_GETRULE, AF_INET, [&](const RoutingEntry& rule) {
    if (!tables.contains(rule.get_attribute<uint32_t>(FRA_TABLE))) return;
    has_rule_for_any_source |= rule.header.rtm_src_len == 0 && !rule.attributes.contains(FRA_FWMARK);
    for (const in_addr& address : addresses) {
      const uint32_t difference = ntohl(address.s_addr ^ rule.get_attribute<in_addr>(FRA_SRC).s_addr);
      if (rule.header.rtm_src_len > 0 && std::countl_zero(difference) >= rule.header.rtm_src_len)
        source_address = to_ip_address(address);
    }
  });
  return has_rule_for_any_source ? std::nullopt : source_address;
}

}  // namespace rankcast
