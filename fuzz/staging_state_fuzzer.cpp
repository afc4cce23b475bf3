// Parses arbitrary state files of an interrupted fetch, with and without a valid checksum.
#include "base/serialization.hpp"
#include "client/staging_state.hpp"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  rankcast::Bytes bytes(data, data + size);
  std::ignore = rankcast::parse_staging_state(bytes);

  rankcast::ByteWriter(bytes).write_bytes(rankcast::compute_sha256(bytes));
  if (const auto state = rankcast::parse_staging_state(bytes); state && *state) {
    RANKCAST_ASSERT(rankcast::parse_staging_state(rankcast::encode_staging_state(**state)).value() == *state);
  }
  return 0;
}
