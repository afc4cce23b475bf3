#include "wire/congestion_report.hpp"

#include <cmath>

namespace rankcast {
namespace {

constexpr Duration kDrainTimeUnit = 256us;
constexpr double kDrainDepthUnit = 1.0 / 512;
constexpr double kFractionUnit = 1.0 / 255;
constexpr double kWeightUnit = 1.0 / 32;
constexpr double kReportLossUnit = 1.0 / 256;

/// The byte for an excess loss of 0 in a report. The byte 0 means that there is no estimate.
constexpr int kReportLossBias = 128;

void write_rounded_byte(ByteWriter& writer, double value) {
  writer.write_integer(static_cast<uint8_t>(std::lround(std::clamp(value, 0.0, 255.0))));
}

void write_drain_time(ByteWriter& writer, Duration time) {
  write_rounded_byte(writer, to_seconds(time) / to_seconds(kDrainTimeUnit));
}

Duration read_drain_time(ByteReader& reader) {
  return std::min(reader.read_integer<uint8_t>() * kDrainTimeUnit, kMaxDrainPause);
}

double read_weight(ByteReader& reader) {
  return std::max<int>(reader.read_integer<uint8_t>(), 1) * kWeightUnit;
}

}  // namespace

void write_congestion_report(ByteWriter& writer, const CongestionReport& report) {
  write_drain_time(writer, report.drain_plan.pause);
  write_rounded_byte(writer, report.drain_plan.depth / kDrainDepthUnit);
  write_drain_time(writer, report.drain_plan.refill);
  write_rounded_byte(writer, report.excess_loss
                                 ? std::max(1.0, kReportLossBias + (*report.excess_loss / kReportLossUnit))
                                 : 0);
  writer.write_integer(static_cast<uint8_t>(report.link_use));
  write_rounded_byte(writer, report.agreement / kFractionUnit);
  write_rounded_byte(writer, report.weight / kWeightUnit);
  writer.write_varint(report.goodput_pps);
}

CongestionReport read_congestion_report(ByteReader& reader) {
  CongestionReport report{.drain_plan = {read_drain_time(reader),
                                         reader.read_integer<uint8_t>() * kDrainDepthUnit,
                                         read_drain_time(reader)}};
  if (const int value = reader.read_integer<uint8_t>(); value != 0)
    report.excess_loss = (value - kReportLossBias) * kReportLossUnit;
  report.link_use = std::min(LinkUse{reader.read_integer<uint8_t>()}, LinkUse::kShared);
  report.agreement = reader.read_integer<uint8_t>() * kFractionUnit;
  report.weight = read_weight(reader);
  report.goodput_pps = reader.read_varint<uint32_t>();
  return report;
}

void write_congestion_summary(ByteWriter& writer, const CongestionSummary& summary) {
  write_rounded_byte(writer, summary.excess_loss / kSummaryLossUnit);
  writer.write_varint(summary.fair_rate_pps);
  write_rounded_byte(writer, summary.mean_weight / kWeightUnit);
  write_rounded_byte(writer, summary.agreement / kFractionUnit);
  write_rounded_byte(writer, summary.shared_fraction / kFractionUnit);
  write_drain_time(writer, summary.queue_delay);
}

CongestionSummary read_congestion_summary(ByteReader& reader) {
  return {reader.read_integer<uint8_t>() * kSummaryLossUnit,
          reader.read_varint<uint32_t>(),
          read_weight(reader),
          reader.read_integer<uint8_t>() * kFractionUnit,
          reader.read_integer<uint8_t>() * kFractionUnit,
          read_drain_time(reader)};
}

}  // namespace rankcast
