#include "tests/router_faults/random_mesh.hpp"

#include <fmt/format.h>

#include <set>

#include "base/random.hpp"

namespace rankcast::testbed {
namespace {

constexpr std::string_view kCommonSections = R"(
run = {{ timeout_s = 90, unavailable_timeout_s = 40 }}
content = [{{ name = "patch", size_bytes = 20_000_000, seed = 1 }}]
[link_classes]
backbone = {{ downlink_mbps = 100, uplink_mbps = 100, rtt_ms = [2, 40], loss_rate = [0.001, 0.1], buffer_ms = 20, {0} }}
access = {{ downlink_mbps = [5, 10], uplink_mbps = 5, rtt_ms = [10, 60], loss_rate = [0.01, 0.1], buffer_ms = 50, nat = true, {0} }}
)";

constexpr std::array kFaultActions{
    "action = 'crash'",
    "action = 'pause'",
    "action = 'partition'",
    "action = 'partition'\ndirection = 'outbound'",
    "action = 'link_down'\ninterface_index = 0",
    "action = 'link_down'\ninterface_index = 0\ndirection = 'uplink'",
};

std::string make_link(size_t router_index, std::string_view upstream_role, size_t upstream_index) {
  return fmt::format(
      "[[links]]\ndownstream = 'router{}'\nupstream = '{}{}'\nlink_class = 'backbone'\ndegree = 1\n",
      router_index, upstream_role, upstream_index);
}

std::string make_topology(size_t router_count, Random& random) {
  std::string text;
  for (size_t index = 0; index < 2; ++index) {
    text += fmt::format("[[node_groups]]\nname = 'origin{}'\nrole = 'origin'\ncount = 1\n", index);
    text += make_link(random.sample_below(router_count), "origin", index);
  }
  for (size_t index = 0; index < router_count; ++index) {
    text += fmt::format("[[node_groups]]\nname = 'router{}'\nrole = 'router'\ncount = 1\ncache_mib = 128\n",
                        index);
    if (index == 0) continue;
    for (const size_t neighbor_index : std::set{index - 1, random.sample_below(index)})
      text += make_link(index, "router", neighbor_index);
  }
  return text;
}

std::string make_clients(size_t router_count, Random& random) {
  std::string text;
  for (size_t index = 0; index < 4; ++index) {
    text += fmt::format(
        "[[client_groups]]\nname = 'client{}'\ncount = 1\ncontent = 'patch'\n"
        "arrival = {{ process = 'uniform', start_s = 0, end_s = 3 }}\n",
        index);
    for (size_t interface_index = 0; interface_index <= index % 2; ++interface_index) {
      text += fmt::format("[[client_groups.interfaces]]\nlink_class = 'access'\nrouter_group = 'router{}'\n",
                          random.sample_below(router_count));
    }
  }
  return text;
}

std::string make_faults(size_t router_count, Random& random) {
  std::string text;
  for (size_t fault_count = 1 + random.sample_below(6); fault_count > 0; --fault_count) {
    const size_t router_index = random.sample_below(router_count);
    const char* action = kFaultActions.at(random.sample_below(kFaultActions.size()));
    const bool is_flapping = random.sample_below(3) == 0;
    double start_s = 10 * random.sample_uniform();
    do {
      // The longest faults outlast a session.
      const double duration_s =
          0.01 + ((is_flapping ? 1 : 14) * random.sample_uniform() * random.sample_uniform());
      text += fmt::format("[[faults]]\nat_s = {:.3f}\nduration_s = {:.3f}\ngroup = 'router{}'\n{}\n", start_s,
                          duration_s, router_index, action);
      start_s += duration_s + 0.01 + random.sample_uniform();
    } while (is_flapping && start_s < 12);
  }
  return text;
}

}  // namespace

std::string make_random_mesh_scenario(uint64_t seed) {
  Random random(seed);
  const size_t router_count = 3 + random.sample_below(8);
  std::string text = fmt::format("schema_version = 1\nname = 'random-mesh'\nseed = {}", seed);
  text += fmt::format(kCommonSections, seed % 2 == 0 ? "loss_model = 'bernoulli'"
                                                     : "loss_model = 'gilbert', mean_burst_packets = 4");
  text += make_topology(router_count, random);
  text += make_clients(router_count, random);
  text += make_faults(router_count, random);
  return text;
}

}  // namespace rankcast::testbed
