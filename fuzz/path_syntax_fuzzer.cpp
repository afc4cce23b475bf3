// Parses arbitrary values of --via.
#include "base/bytes.hpp"
#include "base/result.hpp"
#include "rankcast/fetch.hpp"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  try {
    RANKCAST_ASSERT(!rankcast::client::parse_path(rankcast::as_string_view({data, size})).routers.empty());
  } catch (const rankcast::client::Exception& error) {
    RANKCAST_ASSERT(error.get_status() == rankcast::client::Status::kInvalidArgument);
  }
  return 0;
}
