// Parses arbitrary records of a mirror.
#include "mirror/mirror_format.hpp"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace rankcast;  // NOLINT(google-build-using-namespace)
  const auto parsed = parse_mirror_record({data, size});
  if (!parsed) return 0;
  RANKCAST_ASSERT(parse_mirror_record(encode_mirror_record(*parsed)) == parsed);
  TrustStore trust_store;
  RANKCAST_ASSERT(trust_store.add_keys_pem(format_root_key_pem(derive_public_key({}))));
  const MirrorRecordFile file{parsed->record.name_record.get_name()};
  RANKCAST_ASSERT(!file.open_record({data, size}, trust_store, 0));
  return 0;
}
