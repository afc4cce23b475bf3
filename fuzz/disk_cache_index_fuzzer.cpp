// Parses arbitrary index headers, slot records and record files of the disk cache.
#include "base/result.hpp"
#include "forwarder/disk_cache_format.hpp"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const rankcast::Bytes input(data, data + size);
  if (rankcast::parse_disk_header(input) == rankcast::kDiskCacheVersion) {
    RANKCAST_ASSERT(rankcast::encode_disk_header() == input);
  }
  if (const auto key = rankcast::parse_slot_record(input)) {
    RANKCAST_ASSERT(rankcast::encode_slot_record(key) == input);
  }
  rankcast::parse_record_file(input);
  return 0;
}
