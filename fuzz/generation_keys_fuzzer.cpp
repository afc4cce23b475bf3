// Parses the input as the keys of a restricted content, and as the day keys of a restricted record.
#include "mirror/mirror_format.hpp"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace rankcast;  // NOLINT(google-build-using-namespace)
  const MirrorRecordFile file{"/a", derive_root_keys({}).front()};
  RANKCAST_ASSERT(
      !file.open_record(encrypt_frame(file.name_keys->permanent_key, {data, size}), TrustStore(), 0));
  const std::optional<GenerationKeys> keys = GenerationKeys::parse_keys({data, size});
  if (!keys) return 0;
  RANKCAST_ASSERT(GenerationKeys::parse_keys(keys->encode_keys()) == keys);
  const GenerationSet generations = keys->list_generations();
  for (const auto& [begin, end] : generations.get_ranges())
    RANKCAST_ASSERT(keys->find_key(begin) && keys->find_key(end - 1) && !keys->find_key(end));
  return 0;
}
