#include "client/staging_state.hpp"

#include "base/serialization.hpp"

namespace rankcast {
namespace {

constexpr std::string_view kMagic = "RKCSTAGE";
constexpr uint16_t kVersion = 1;

}  // namespace

Bytes encode_staging_state(const StagingState& state) {
  Bytes bytes;
  ByteWriter writer(bytes);
  writer.write_bytes(as_byte_span(kMagic));
  writer.write_integer(kVersion);
  writer.write_bytes(state.content_id.bytes);
  writer.write_string(state.name);
  writer.write_bytes(compute_sha256(bytes));
  return bytes;
}

Result<std::optional<StagingState>> parse_staging_state(ByteSpan bytes) {
  if (bytes.size() < kDigestBytes) return std::nullopt;
  const ByteSpan body = bytes.first(bytes.size() - kDigestBytes);
  if (!std::ranges::equal(compute_sha256(body), bytes.last(kDigestBytes))) return std::nullopt;

  ByteReader reader(body);
  if (as_string_view(reader.read_bytes(kMagic.size())) != kMagic) return std::nullopt;
  if (const auto version = reader.read_integer<uint16_t>(); version != kVersion) {
    return make_error(ErrorCode::kIo, "its format version is {}, but this release reads version {}", version,
                      kVersion);
  }
  StagingState state;
  state.content_id.bytes = reader.read_array<kDigestBytes>();
  state.name = reader.read_string();
  if (!reader.is_complete()) return std::nullopt;
  return state;
}

}  // namespace rankcast
