// Parses arbitrary sizes, rates and addresses.
#include "base/bytes.hpp"
#include "config/units.hpp"
#include "runtime/address_resolution.hpp"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::string_view text = rankcast::as_string_view({data, size});
  if (const auto size_bytes = rankcast::parse_size(text))
    RANKCAST_ASSERT(rankcast::format_size(*size_bytes).ends_with('B'));
  if (const auto rate = rankcast::parse_rate(text)) RANKCAST_ASSERT(*rate >= 0);
  if (const auto address = rankcast::parse_host_and_port(text)) RANKCAST_ASSERT(!address->host.empty());
  if (const auto ip = rankcast::parse_ip_address(text))
    RANKCAST_ASSERT(rankcast::parse_ip_address(ip->to_string()).value() == *ip);
  return 0;
}
