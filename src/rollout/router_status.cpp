#include "rollout/router_status.hpp"

#include "base/extension_fields.hpp"
#include "base/message_fields.hpp"

namespace rankcast {
namespace {

constexpr uint8_t kMaxPercent = 100;
constexpr uint64_t kVersionField = 1;
constexpr uint64_t kUsageField = 5;
constexpr size_t kMaxVersionBytes = 32;

/// The types of the extension fields that are one number.
constexpr std::array kNumberExtensions{std::pair(2U, &RouterStatus::backlog_bytes),
                                       std::pair(3U, &RouterStatus::backlog_seconds),
                                       std::pair(4U, &RouterStatus::waiting_count)};

FetchSpeeds read_fetch_speeds(ByteReader& reader) {
  return {SpeedHistogram::read_fields(reader), SpeedHistogram::read_fields(reader)};
}

Bytes encode_usage(const FetchUsage& usage) {
  Bytes bytes;
  ByteWriter writer(bytes);
  writer.write_varint(usage.bytes.from_routers);
  writer.write_varint(usage.bytes.from_mirrors);
  for (const uint64_t count : usage.failure_counts) writer.write_varint(count);
  return bytes;
}

FetchUsage read_usage(ByteReader& reader) {
  FetchUsage usage{.bytes = {reader.read_varint(), reader.read_varint()}};
  for (uint64_t& count : usage.failure_counts) count = reader.read_varint();
  return usage;
}

/// Returns an empty string unless the version is short and printable.
std::string read_version(ByteReader& reader) {
  const std::string_view version = as_string_view(reader.read_bytes(reader.get_remaining_size()));
  const bool is_printable =
      std::ranges::all_of(version, [](char character) { return character > ' ' && character <= '~'; });
  return std::string(is_printable && version.size() <= kMaxVersionBytes ? version : "");
}

}  // namespace

std::string_view to_string(RouterLimit limit) {
  constexpr std::array kNames{"none", "cpu", "egress", "uplink", "cache"};
  return kNames.at(static_cast<size_t>(limit));
}

Bytes encode_router_status(const RouterStatus& status) {
  Bytes bytes;
  ByteWriter writer(bytes);
  write_optional(writer, status.content_id, [](ByteWriter& output, const ContentId& content_id) {
    output.write_bytes(content_id.bytes);
  });
  writer.write_varint(status.size_bytes);
  writer.write_varint(status.cached_bytes);
  for (const FetchSpeeds* speeds : {&status.fetches, &status.primary_fetches}) {
    speeds->active.write_fields(writer);
    speeds->completed.write_fields(writer);
  }
  write_enumerator(writer, status.limit);
  writer.write_varint(status.client_face_count);
  writer.write_varint(status.egress_bps);
  writer.write_varint(status.cpu_percent);
  writer.write_varint(status.starved_percent);
  write_flag(writer, status.is_draining);
  writer.write_sized_bytes(status.prefetch_progress);
  writer.write_varint(kVersionField);
  writer.write_sized_bytes(as_byte_span(status.version));
  for (const auto& [type, field] : kNumberExtensions) {
    if (status.*field != 0) write_varint_extension(writer, type, status.*field);
  }
  if (status.usage != FetchUsage{}) {
    writer.write_varint(kUsageField);
    writer.write_sized_bytes(encode_usage(status.usage));
  }
  return bytes;
}

std::optional<RouterStatus> parse_router_status(ByteSpan bytes) {
  ByteReader reader(bytes);
  RouterStatus status{
      .content_id = read_optional(
          reader, [](ByteReader& input) { return ContentId{input.read_array<kDigestBytes>()}; }),
      .size_bytes = reader.read_varint(),
      .cached_bytes = reader.read_varint(),
      .fetches = read_fetch_speeds(reader),
      .primary_fetches = read_fetch_speeds(reader),
      .limit = read_extensible_enum(reader, RouterLimit::kCache, RouterLimit::kNone),
      .client_face_count = reader.read_varint(),
      .egress_bps = reader.read_varint(),
      .cpu_percent = reader.read_varint<uint8_t>(kMaxPercent),
      .starved_percent = reader.read_varint<uint8_t>(kMaxPercent),
      .is_draining = read_flag(reader)};
  const ByteSpan progress = reader.read_sized_bytes();
  status.prefetch_progress.assign(progress.begin(), progress.end());
  read_extensions(reader, [&](uint64_t type, ByteReader& field_reader) {
    if (type == kVersionField) status.version = read_version(field_reader);
    if (type == kUsageField) status.usage = read_usage(field_reader);
    for (const auto& [known_type, field] : kNumberExtensions) {
      if (type == known_type) status.*field = field_reader.read_varint();
    }
  });
  return reader.accept_if_complete(std::move(status));
}

}  // namespace rankcast
