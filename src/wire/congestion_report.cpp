#include "wire/congestion_report.hpp"

#include <cmath>

namespace rankcast {
namespace {

constexpr Duration kProbeTimeUnit = 256us;
constexpr double kProbeDepthUnit = 1.0 / 512;
constexpr uint8_t kLinkUseMask = 0x03;
constexpr uint8_t kReturnPauseFlag = 0x04;
constexpr uint8_t kRestoresStallsFlag = 0x08;

/// The one reserved byte of a report or a hint that is not 0. Earlier releases divide by it.
constexpr uint8_t kReservedWeight = 32;

void write_rounded_byte(ByteWriter& writer, double value) {
  writer.write_integer(static_cast<uint8_t>(std::lround(std::clamp(value, 0.0, 255.0))));
}

void write_probe_time(ByteWriter& writer, Duration time) {
  write_rounded_byte(writer, to_seconds(time) / to_seconds(kProbeTimeUnit));
}

Duration read_probe_time(ByteReader& reader) {
  return std::min(reader.read_integer<uint8_t>() * kProbeTimeUnit, kMaxProbePause);
}

}  // namespace

void write_congestion_report(ByteWriter& writer, const CongestionReport& report) {
  write_probe_time(writer, report.probe_plan.pause);
  write_rounded_byte(writer, report.probe_plan.depth / kProbeDepthUnit);
  write_probe_time(writer, report.probe_plan.pulse);
  writer.write_integer(report.signature[0]);
  writer.write_integer<uint8_t>(static_cast<uint8_t>(report.link_use) |
                                (report.probe_plan.has_return_pause ? kReturnPauseFlag : 0) |
                                (report.probe_plan.restores_stalls ? kRestoresStallsFlag : 0));
  writer.write_integer(report.signature[1]);
  writer.write_integer(kReservedWeight);
  writer.write_varint(report.goodput_pps);
}

CongestionReport read_congestion_report(ByteReader& reader) {
  CongestionReport report{.probe_plan = {read_probe_time(reader),
                                         reader.read_integer<uint8_t>() * kProbeDepthUnit,
                                         read_probe_time(reader)}};
  report.signature[0] = reader.read_integer<uint8_t>();
  const auto flags = reader.read_integer<uint8_t>();
  report.link_use = std::min(static_cast<LinkUse>(flags & kLinkUseMask), LinkUse::kShared);
  report.probe_plan.has_return_pause = (flags & kReturnPauseFlag) != 0;
  report.probe_plan.restores_stalls = (flags & kRestoresStallsFlag) != 0;
  report.signature[1] = reader.read_integer<uint8_t>();
  reader.read_integer<uint8_t>();
  report.goodput_pps = reader.read_varint<uint32_t>();
  return report;
}

void write_rate_hint(ByteWriter& writer, uint32_t hint_pps) {
  writer.write_integer(uint8_t{0});  // Reserved.
  writer.write_varint(hint_pps);
  writer.write_bytes(std::array<uint8_t, 4>{kReservedWeight});
}

uint32_t read_rate_hint(ByteReader& reader) {
  reader.read_integer<uint8_t>();
  const auto hint_pps = reader.read_varint<uint32_t>();
  reader.read_integer<uint32_t>();
  return hint_pps;
}

}  // namespace rankcast
