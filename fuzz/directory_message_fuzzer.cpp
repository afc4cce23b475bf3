// Parses the input as a directory request and as a directory reply. Accepted messages must round-trip.
#include "routing/directory_messages.hpp"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  if (const auto request = rankcast::parse_directory_request({data, size})) {
    RANKCAST_ASSERT(rankcast::parse_directory_request(encode_directory_request(*request)) == request);
  }
  if (const auto reply = rankcast::parse_directory_reply({data, size})) {
    RANKCAST_ASSERT(rankcast::parse_directory_reply(encode_directory_reply(*reply)) == reply);
  }
  return 0;
}
