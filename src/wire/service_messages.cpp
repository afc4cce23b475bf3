#include "wire/service_messages.hpp"

#include "base/extension_fields.hpp"
#include "base/message_fields.hpp"

namespace rankcast {
namespace {

void write_service_duration(ByteWriter& writer, Duration duration) {
  writer.write_varint(std::clamp<Duration>(duration, 0s, kMaxServiceDuration) / 1ms);
}

Duration read_service_duration(ByteReader& reader) {
  return std::min<uint64_t>(reader.read_varint(), kMaxServiceDuration / 1ms) * 1ms;
}

uint64_t read_service_quantity(ByteReader& reader) {
  return std::min(reader.read_varint(), kMaxServiceQuantity);
}

void write_service_fields(ByteWriter& writer, const ServiceDemand& demand) {
  writer.write_integer(demand.fetch_id);
  write_service_duration(writer, demand.age);
  for (const uint64_t quantity : {demand.total_bytes, demand.remaining_bytes, demand.console_rate_bps,
                                  demand.face_rate_bps, demand.free_rate_bps})
    writer.write_varint(quantity);
  write_flag(writer, demand.is_path_idle);
  write_flag(writer, demand.is_background);
}

void write_service_fields(ByteWriter& writer, const ServiceStatus& status) {
  writer.write_integer(static_cast<uint8_t>(status.state));
  write_service_duration(writer, status.start_delay);
  write_service_duration(writer, status.finish_delay);
  writer.write_varint(status.start_rate_bps);
}

std::optional<ServiceMessage> read_service_fields(uint64_t type, ByteReader& reader) {
  if (type == ServiceMessage(ServiceDemand{}).index()) {
    return ServiceDemand{reader.read_integer<uint64_t>(),
                         read_service_duration(reader),
                         read_service_quantity(reader),
                         read_service_quantity(reader),
                         read_service_quantity(reader),
                         read_service_quantity(reader),
                         read_service_quantity(reader),
                         read_flag(reader),
                         read_flag(reader)};
  }
  if (type != ServiceMessage(ServiceStatus{}).index()) return std::nullopt;
  return ServiceStatus{read_extensible_enum(reader, ServiceState::kWaiting, ServiceState::kUnordered),
                       read_service_duration(reader), read_service_duration(reader),
                       read_service_quantity(reader)};
}

}  // namespace

Bytes encode_service_message(const ServiceMessage& message) {
  Bytes bytes;
  ByteWriter writer(bytes);
  writer.write_varint(message.index());
  std::visit([&writer](const auto& fields) { write_service_fields(writer, fields); }, message);
  return bytes;
}

std::optional<ServiceMessage> parse_service_message(ByteSpan bytes) {
  ByteReader reader(bytes);
  const uint64_t type = reader.read_varint();
  const std::optional<ServiceMessage> message = read_service_fields(type, reader);
  skip_extensions(reader);
  return reader.is_complete() ? message : std::nullopt;
}

}  // namespace rankcast
