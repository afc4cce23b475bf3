#include "testbed/harness/metric_text.hpp"

#include <charconv>
#include <cmath>
#include <optional>

namespace rankcast::testbed {
namespace {

/// Removes the text up to and including `delimiter`, or all of it, and returns it without the delimiter.
std::string_view take_until(std::string_view& text, std::string_view delimiter) {
  const std::string_view prefix = text.substr(0, text.find(delimiter));
  text.remove_prefix(std::min(text.size(), prefix.size() + delimiter.size()));
  return prefix;
}

std::optional<Metric> parse_line(std::string_view line) {
  const size_t space_position = line.rfind(' ');
  if (line.starts_with('#') || space_position == std::string_view::npos) return std::nullopt;
  Metric metric;
  const std::string_view value = line.substr(space_position + 1);
  if (std::from_chars(value.begin(), value.end(), metric.value).ec != std::errc{} ||
      !std::isfinite(metric.value))
    return std::nullopt;
  std::string_view series = line.substr(0, space_position);
  metric.name = take_until(series, "{");
  metric.type = metric.name.ends_with("_total") ? MetricType::kCounter : MetricType::kGauge;
  while (!series.empty()) {
    const std::string label(take_until(series, "=\""));
    metric.labels[label] = take_until(series, "\"");
    take_until(series, ",");
  }
  return metric;
}

}  // namespace

MetricList parse_metric_text(std::string_view text) {
  MetricList metrics;
  while (!text.empty()) {
    if (std::optional<Metric> metric = parse_line(take_until(text, "\n")))
      metrics.metrics.push_back(std::move(*metric));
  }
  return metrics;
}

}  // namespace rankcast::testbed
