#include "windows/network_adapters.hpp"

#include "windows/win32.hpp"
// It needs winsock2.h.
#include <iphlpapi.h>

namespace rankcast {
namespace {

/// Tethered phones and tunnels have the type of Ethernet, and differ only in their driver's description.
bool is_wired_ethernet(const IP_ADAPTER_ADDRESSES& adapter) {
  constexpr std::array kOtherDrivers{L"Bluetooth", L"Mobile", L"NCM",     L"Ncm",
                                     L"NDIS",      L"TAP",    L"Virtual", L"VPN"};
  return adapter.IfType == IF_TYPE_ETHERNET_CSMACD &&
         std::ranges::none_of(kOtherDrivers, [&](const wchar_t* word) {
           return std::wcsstr(adapter.Description, word) != nullptr;
         });
}

}  // namespace

std::vector<NetworkAdapter> list_network_adapters() {
  constexpr ULONG kFlags = GAA_FLAG_INCLUDE_GATEWAYS | GAA_FLAG_SKIP_UNICAST | GAA_FLAG_SKIP_ANYCAST |
                           GAA_FLAG_SKIP_MULTICAST | GAA_FLAG_SKIP_DNS_SERVER;
  std::vector<IP_ADAPTER_ADDRESSES> buffer;
  ULONG status = ERROR_BUFFER_OVERFLOW;
  for (ULONG size_bytes = 16 << 10; status == ERROR_BUFFER_OVERFLOW;) {
    buffer.resize(1 + (size_bytes / sizeof(IP_ADAPTER_ADDRESSES)));
    status = ::GetAdaptersAddresses(AF_UNSPEC, kFlags, nullptr, buffer.data(), &size_bytes);
  }
  std::vector<NetworkAdapter> adapters;
  if (status != NO_ERROR) return adapters;
  for (const IP_ADAPTER_ADDRESSES* adapter = buffer.data(); adapter != nullptr; adapter = adapter->Next) {
    if (adapter->OperStatus != IfOperStatusUp) continue;
    adapters.push_back({{convert_to_utf8(adapter->FriendlyName), !is_wired_ethernet(*adapter)},
                        adapter->IfIndex != 0 ? adapter->IfIndex : adapter->Ipv6IfIndex,
                        adapter->FirstGatewayAddress != nullptr});
  }
  return adapters;
}

unsigned find_adapter_index(const std::string& name) {
  const std::vector<NetworkAdapter> adapters = list_network_adapters();
  const auto adapter = std::ranges::find(adapters, name, &NetworkAdapter::name);
  return adapter == adapters.end() ? 0 : adapter->index;
}

}  // namespace rankcast
