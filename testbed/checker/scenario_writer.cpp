#include "testbed/checker/scenario_writer.hpp"

#include <cmath>

namespace rankcast::testbed {

RandomTopology ScenarioWriter::write_topology() {
  const RandomTopology topology{.origin_count = sample_integer(2, 4), .router_count = sample_integer(1, 8)};
  write_line("\n[[node_groups]]\nname = 'origin'\nrole = 'origin'\ncount = {}", topology.origin_count);
  for (size_t index = 0; index < topology.router_count; ++index) {
    write_line("\n[[node_groups]]\nname = 'router{}'\nrole = 'router'\ncount = 1\ncache_mib = {}", index,
               kind_ == NetworkKind::kDegraded ? sample_choice({"2", "3", "4", "64"})
                                               : sample_choice({"4", "64", "64"}));
    if (sample_sharing()) write_line("egress_link_class = 'egress'");
    for (size_t link_count = index == 0 ? 0 : sample_integer(1, 3); link_count > 0; --link_count) {
      write_link(index, fmt::format("router{}", sample_integer(0, index - 1)), 0);
    }
  }
  for (size_t index = 0; index < topology.origin_count; ++index) {
    for (size_t link_count = sample_integer(1, 2); link_count > 0; --link_count) {
      write_link(sample_integer(0, topology.router_count / 2), "origin", index);
    }
  }
  return topology;
}

size_t ScenarioWriter::write_client_group(std::string_view name, size_t count, std::string_view content,
                                          const RandomTopology& topology) {
  write_line("\n[[client_groups]]\nname = '{}'\ncount = {}\ncontent = '{}'\noutput = '{}'\ninterfaces = [",
             name, count, content, sample_choice({"file", "hash_sink"}));
  const size_t interface_count = sample_integer(1, 3);
  for (size_t index = 0; index < interface_count; ++index) {
    std::string shared_keys;
    if (sample_sharing())
      shared_keys =
          fmt::format(", shared_link_class = 'shared', clients_per_shared_link = {}", sample_integer(2, 8));
    write_line("  {{ link_class = 'access', router_group = 'router{}'{} }},",
               sample_integer(0, topology.router_count - 1), shared_keys);
  }
  write_line("]");
  return interface_count;
}

double ScenarioWriter::sample_uniform(double low, double high) {
  return std::lerp(low, high, random_.sample_uniform());
}

double ScenarioWriter::sample_log_uniform(double low, double high) {
  return std::exp(sample_uniform(std::log(low), std::log(high)));
}

std::string_view ScenarioWriter::sample_choice(std::initializer_list<std::string_view> choices) {
  return choices.begin()[random_.sample_below(choices.size())];
}

void ScenarioWriter::write_link(size_t router_index, const std::string& upstream_group,
                                size_t upstream_index) {
  if (!links_.emplace(router_index, upstream_group, upstream_index).second) return;
  const bool is_degraded = kind_ == NetworkKind::kDegraded && sample_event(0.4);
  write_line("\n[[links]]\ndownstream = 'router{}'\nupstream = '{}'\noffset = {}\nlink_class = '{}'",
             router_index, upstream_group, upstream_index, is_degraded ? "degraded" : "backbone");
}

}  // namespace rankcast::testbed
