// Writes the text of a scenario with random values.
#pragma once

#include <set>

#include "base/random.hpp"
#include "base/result.hpp"

namespace rankcast::testbed {

enum class NetworkKind : uint8_t {
  kPrivate,
  kShared,      ///< Random routers have a link of the class "egress", and random interfaces one of "shared".
  kDegraded,    ///< Random links between nodes have the class "degraded", and most caches hold part of a
                ///< content.
  kUdpBlocked,  ///< kShared, without UDP on the access links or, for odd seeds, on the shared links.
};

/// The size of a random network. Router i is the only member of the node group "routerI".
struct RandomTopology {
  size_t origin_count = 0;
  size_t router_count = 0;
};

class ScenarioWriter {
 public:
  explicit ScenarioWriter(uint64_t seed, NetworkKind kind = NetworkKind::kPrivate)
      : random_(Random(seed)()), kind_(kind) {}

  /// Argument evaluation order is unspecified, so at most one argument may sample.
  template <class... Arguments>
  void write_line(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    text_ += fmt::format(format, std::forward<Arguments>(arguments)...);
    text_ += '\n';
  }

  /// Writes a connected graph of routers, cycles included, with links of the class "backbone".
  RandomTopology write_topology();

  /// Writes the first keys of a client group, whose links have the class "access". Returns its interface
  /// count.
  size_t write_client_group(std::string_view name, size_t count, std::string_view content,
                            const RandomTopology& topology);

  bool sample_event(double probability) { return random_.sample_uniform() < probability; }

  /// Both ends are inclusive.
  size_t sample_integer(size_t low, size_t high) { return low + random_.sample_below(high - low + 1); }
  double sample_uniform(double low, double high);
  double sample_log_uniform(double low, double high);
  std::string_view sample_choice(std::initializer_list<std::string_view> choices);

  [[nodiscard]] const std::string& get_text() const { return text_; }

 private:
  void write_link(size_t router_index, const std::string& upstream_group, size_t upstream_index);
  bool sample_sharing() { return kind_ == NetworkKind::kShared && sample_event(0.7); }

  Random random_;
  NetworkKind kind_;
  std::string text_;
  std::set<std::tuple<size_t, std::string, size_t>> links_;
};

}  // namespace rankcast::testbed
