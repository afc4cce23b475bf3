// A snapshot of one counter or gauge, as the admin endpoint and the testbed read it.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

namespace rankcast {

enum class MetricType : uint8_t { kCounter, kGauge };

struct Metric {
  std::string name;  ///< A full Prometheus name, such as rankcast_pit_entries.
  std::string help;
  MetricType type = MetricType::kCounter;
  double value = 0;
  std::map<std::string, std::string> labels;
};

/// Readers add up the entries that have the same name and labels, such as those of several workers.
struct MetricList {
  std::vector<Metric> metrics;

  void add_counter(std::string name, std::string help, uint64_t value,
                   std::map<std::string, std::string> labels = {}) {
    metrics.push_back({std::move(name), std::move(help), MetricType::kCounter, static_cast<double>(value),
                       std::move(labels)});
  }

  void add_drop_counter(std::string reason, uint64_t value) {
    add_counter("rankcast_drops_total", "Packets and requests dropped, by reason.", value,
                {{"reason", std::move(reason)}});
  }

  void add_gauge(std::string name, std::string help, uint64_t value,
                 std::map<std::string, std::string> labels = {}) {
    metrics.push_back({std::move(name), std::move(help), MetricType::kGauge, static_cast<double>(value),
                       std::move(labels)});
  }
};

}  // namespace rankcast
