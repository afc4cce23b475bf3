// Parses arbitrary messages of the discovery channel, and address challenges.
#include "discovery/discovery_messages.hpp"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  constexpr auto kChannel = rankcast::MessageChannel::kDiscovery;
  if (const auto message = rankcast::parse_discovery_message(kChannel, {data, size})) {
    RANKCAST_ASSERT(
        rankcast::parse_discovery_message(kChannel, rankcast::encode_discovery_message(*message)) == message);
  }
  if (const auto challenge = rankcast::parse_address_challenge({data, size})) {
    RANKCAST_ASSERT(rankcast::encode_address_challenge(*challenge).size() == size);
  }
  return 0;
}
