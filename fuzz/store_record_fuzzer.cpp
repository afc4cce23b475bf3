#include "store/record.hpp"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  rankcast::Bytes with_checksum(data, data + size);
  rankcast::ByteWriter(with_checksum).write_bytes(rankcast::compute_sha256({data, size}));
  for (const rankcast::ByteSpan bytes : {rankcast::ByteSpan(data, size), rankcast::ByteSpan(with_checksum)}) {
    if (const auto record = rankcast::parse_record(bytes)) {
      RANKCAST_ASSERT(rankcast::parse_record(rankcast::encode_record(*record)).value() == *record);
    }
  }
  return 0;
}
