#include "forwarder/prefetch_messages.hpp"

#include "base/serialization.hpp"

namespace rankcast {
namespace {

// The first byte of a message. A changed layout gets a new value, which older nodes ignore.
constexpr uint8_t kRequestType = 1;
constexpr uint8_t kProgressType = 2;

constexpr std::string_view kUpdateSuffix = "@update";

}  // namespace

std::string format_prefetch_target(const PrefetchTarget& target) {
  return to_string(target.reference).append(target.scope == PrefetchScope::kUpdate ? kUpdateSuffix : "");
}

Result<PrefetchTarget> parse_prefetch_target(std::string_view text) {
  const bool is_update = text.ends_with(kUpdateSuffix);
  if (is_update) text.remove_suffix(kUpdateSuffix.size());
  return parse_content_reference(text).map([&](const ContentReference& reference) {
    return PrefetchTarget{reference, is_update ? PrefetchScope::kUpdate : PrefetchScope::kInstallation};
  });
}

Bytes encode_prefetch_request(std::string_view name) {
  Bytes message;
  ByteWriter writer(message);
  writer.write_varint(kRequestType);
  writer.write_string(name);
  return message;
}

std::optional<std::string> parse_prefetch_request(ByteSpan message) {
  ByteReader reader(message);
  if (reader.read_integer<uint8_t>() != kRequestType) return std::nullopt;
  std::string name = reader.read_string();
  if (!reader.is_complete()) return std::nullopt;
  return name;
}

Bytes encode_prefetch_progress(const PrefetchProgress& progress) {
  Bytes message;
  ByteWriter writer(message);
  writer.write_varint(kProgressType);
  writer.write_varint(static_cast<uint8_t>(progress.state));
  writer.write_varint(progress.cached_bytes);
  writer.write_varint(progress.size_bytes);
  writer.write_varint(progress.capacity_bytes);
  return message;
}

std::optional<PrefetchProgress> parse_prefetch_progress(ByteSpan message) {
  ByteReader reader(message);
  if (reader.read_integer<uint8_t>() != kProgressType) return std::nullopt;
  const PrefetchProgress progress{
      .state = PrefetchState{reader.read_varint<uint8_t>(static_cast<uint8_t>(PrefetchState::kRevoked))},
      .cached_bytes = reader.read_varint(),
      .size_bytes = reader.read_varint(),
      .capacity_bytes = reader.read_varint()};
  if (!reader.is_complete()) return std::nullopt;
  return progress;
}

std::optional<Result<>> find_prefetch_outcome(const PrefetchProgress& progress, std::string_view name,
                                              std::string_view router) {
  switch (progress.state) {
    case PrefetchState::kComplete:
      return Result<>{};
    case PrefetchState::kInvalidName:
      return make_error(ErrorCode::kInvalidArgument, "{} refuses the name as invalid{}", router,
                        name.ends_with(kUpdateSuffix) ? "; --update needs routers of 0.5.0 or later" : "");
    case PrefetchState::kTooLarge:
      return make_error(ErrorCode::kOther,
                        "{} ({} bytes plus hash pages) does not fit the cache of {} ({} bytes); raise its "
                        "--cache-size or --disk-cache-size{}",
                        name, progress.size_bytes, router, progress.capacity_bytes,
                        name.ends_with(kUpdateSuffix) ? "" : ", or prefetch only its deltas with --update");
    case PrefetchState::kOverloaded:
      return make_error(ErrorCode::kUnavailable, "{} runs too many prefetches; try again later", router);
    case PrefetchState::kRevoked:
      return make_error(ErrorCode::kNotFound,
                        "{} was unpublished during the prefetch, or {} no longer trusts its publisher", name,
                        router);
    case PrefetchState::kResolving:
    case PrefetchState::kFetching:
      break;
  }
  return std::nullopt;
}

std::string_view describe_prefetch_stall(PrefetchState state) {
  return state == PrefetchState::kResolving
             ? "the name is not in the router's catalog, or that is still loading"
             : "the router receives no data from an origin";
}

}  // namespace rankcast
