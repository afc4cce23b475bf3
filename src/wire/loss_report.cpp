#include "wire/loss_report.hpp"

#include "base/serialization.hpp"

namespace rankcast {

Bytes encode_loss_report(const LossReportFrame& report) {
  Bytes frame;
  frame.reserve(1 + (2 * report.run_lengths.size()));
  ByteWriter writer(frame);
  writer.write_integer(static_cast<uint8_t>(FrameType::kLossReport));
  for (const uint32_t run_length : report.run_lengths) writer.write_varint(run_length);
  return frame;
}

std::optional<LossReportFrame> parse_loss_report(ByteSpan frame) {
  if (!is_loss_report(frame)) return std::nullopt;
  ByteReader reader(frame.subspan(1));
  LossReportFrame report;
  report.run_lengths.reserve(std::min(reader.get_remaining_size(), kMaxLossReportRuns));
  while (reader.get_remaining_size() > 0 && report.run_lengths.size() < kMaxLossReportRuns) {
    report.run_lengths.push_back(reader.read_varint<uint32_t>());
  }
  return reader.accept_if_complete(std::move(report));
}

}  // namespace rankcast
