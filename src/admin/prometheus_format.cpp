#include "admin/prometheus_format.hpp"

#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>

namespace rankcast {
namespace {

struct Family {
  const Metric* first_metric = nullptr;
  std::map<decltype(Metric::labels), double> sums;
};

prometheus::MetricFamily to_prometheus_family(const Family& family) {
  const bool is_counter = family.first_metric->type == MetricType::kCounter;
  prometheus::MetricFamily result{
      .name = family.first_metric->name,
      .help = family.first_metric->help,
      .type = is_counter ? prometheus::MetricType::Counter : prometheus::MetricType::Gauge};
  for (const auto& [labels, sum] : family.sums) {
    prometheus::ClientMetric& sample = result.metric.emplace_back();
    for (const auto& [name, value] : labels) sample.label.push_back({.name = name, .value = value});
    (is_counter ? sample.counter.value : sample.gauge.value) = sum;
  }
  return result;
}

}  // namespace

std::string format_prometheus_text(const MetricList& list) {
  std::map<std::string, Family> families;
  for (const Metric& metric : list.metrics) {
    Family& family = families.try_emplace(metric.name, Family{.first_metric = &metric}).first->second;
    family.sums[metric.labels] += metric.value;
  }
  std::vector<prometheus::MetricFamily> converted_families;
  converted_families.reserve(families.size());
  for (const auto& [name, family] : families) converted_families.push_back(to_prometheus_family(family));
  const prometheus::Serializer& serializer = prometheus::TextSerializer();
  return serializer.Serialize(converted_families);
}

}  // namespace rankcast
