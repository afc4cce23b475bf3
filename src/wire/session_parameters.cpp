#include "wire/session_parameters.hpp"

#include "base/extension_fields.hpp"

namespace rankcast {
namespace {

constexpr uint64_t kMaxOpenInterestsType = 1;
constexpr uint64_t kIdleTimeoutType = 2;
constexpr uint64_t kAcceptsRedirectType = 3;
constexpr uint64_t kAcceptsDemandType = 4;
constexpr uint64_t kAcceptsReportRequestType = 5;

// A requester uses half of the limit. It needs one request, and most of the 16-bit IDs must stay unused.
constexpr uint64_t kMinOpenInterests = 2;
constexpr uint64_t kMaxOpenInterests = 16'384;
constexpr uint64_t kMinIdleTimeoutMs = 1000;
constexpr uint64_t kMaxIdleTimeoutMs = 3'600'000;

}  // namespace

Bytes encode_session_parameters(const SessionParameters& parameters) {
  constexpr SessionParameters kDefaults;
  Bytes bytes;
  ByteWriter writer(bytes);
  if (parameters.max_open_interests != kDefaults.max_open_interests)
    write_varint_extension(writer, kMaxOpenInterestsType, parameters.max_open_interests);
  if (parameters.idle_timeout != kDefaults.idle_timeout)
    write_varint_extension(writer, kIdleTimeoutType, parameters.idle_timeout / 1ms);
  if (parameters.accepts_redirect) write_varint_extension(writer, kAcceptsRedirectType, 1);
  if (parameters.accepts_demand) write_varint_extension(writer, kAcceptsDemandType, 1);
  if (parameters.accepts_report_request) write_varint_extension(writer, kAcceptsReportRequestType, 1);
  return bytes;
}

std::optional<SessionParameters> parse_session_parameters(ByteSpan bytes) {
  SessionParameters parameters;
  ByteReader reader(bytes);
  read_extensions(reader, [&parameters](uint64_t type, ByteReader& field) {
    if (type == kMaxOpenInterestsType) {
      parameters.max_open_interests = std::clamp(field.read_varint(), kMinOpenInterests, kMaxOpenInterests);
    } else if (type == kIdleTimeoutType) {
      parameters.idle_timeout = std::clamp(field.read_varint(), kMinIdleTimeoutMs, kMaxIdleTimeoutMs) * 1ms;
    } else if (type == kAcceptsRedirectType) {
      parameters.accepts_redirect = field.read_varint() != 0;
    } else if (type == kAcceptsDemandType) {
      parameters.accepts_demand = field.read_varint() != 0;
    } else if (type == kAcceptsReportRequestType) {
      parameters.accepts_report_request = field.read_varint() != 0;
    }
  });
  return reader.accept_if_complete(parameters);
}

}  // namespace rankcast
