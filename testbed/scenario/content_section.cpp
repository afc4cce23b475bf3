// [[content]].
#include "content/layout.hpp"
#include "tables/content_store.hpp"
#include "testbed/scenario/sections.hpp"

namespace rankcast::testbed {
namespace {

constexpr size_t kMaxObjectCount = 100'000;
constexpr Interval kSizeLimits{0, 1e12};

std::vector<size_t> read_origins(TableReader& table, const Scenario& scenario) {
  std::vector<size_t> all_origins;
  for (size_t host_index = 0; host_index < scenario.hosts.size(); ++host_index) {
    if (scenario.hosts[host_index].role == HostRole::kOrigin) all_origins.push_back(host_index);
  }
  if (all_origins.empty())
    table.throw_error("origin_indices", "requires a node group with role = \"origin\"");
  std::vector<size_t> origins = table.get_indices("origin_indices", all_origins.size());
  for (size_t& origin : origins) origin = all_origins[origin];
  return origins;
}

std::vector<uint64_t> read_sizes(TableReader& table, Random& random) {
  std::vector<uint64_t> sizes = table.get_integers("sizes_bytes", kSizeLimits);
  const size_t count = table.get_integer("count", {1, kMaxObjectCount}, std::max<size_t>(sizes.size(), 1));
  if (sizes.empty()) {
    const Interval interval = table.get_interval("size_bytes", kSizeLimits);
    while (sizes.size() < count) sizes.push_back(static_cast<uint64_t>(interval.sample_log_uniform(random)));
  } else if (table.has_key("size_bytes")) {
    table.throw_error("size_bytes", "cannot be combined with sizes_bytes");
  } else if (sizes.size() != count) {
    table.throw_error("sizes_bytes", fmt::format("has {} elements, but count is {}", sizes.size(), count));
  }
  return sizes;
}

uint64_t sum_cache_footprints(const std::vector<uint64_t>& sizes) {
  uint64_t total_bytes = 0;
  for (const uint64_t size_bytes : sizes) {
    const ContentLayout layout(size_bytes);
    const auto full_count = static_cast<GenerationIndex>(size_bytes / kGenerationBytes);
    total_bytes += full_count * get_generation_footprint(kGenerationBytes);
    for (GenerationIndex index = full_count; index < layout.get_generation_count(); ++index)
      total_bytes += get_generation_footprint(layout.get_generation_size(index));
  }
  return total_bytes;
}

void read_warm_groups(TableReader& table, ExpansionState& state, const std::vector<uint64_t>& sizes,
                      ContentGroup& content) {
  const Scenario& scenario = state.scenario;
  const std::vector<size_t> group_indices = table.get_choices("warm_groups", list_names(scenario.groups));
  for (const size_t group_index : std::set(group_indices.begin(), group_indices.end())) {
    const HostGroup& group = scenario.groups[group_index];
    if (group.role != HostRole::kRouter) table.throw_error("warm_groups", "must name groups of routers");
    if (content.timed_publish) table.throw_error("warm_groups", "cannot be combined with publish_at_s");
    const uint64_t warm_bytes = state.warm_bytes[group_index] += sum_cache_footprints(sizes);
    const uint64_t cache_bytes = scenario.hosts[group.first_host_index].cache_bytes;
    if (warm_bytes > cache_bytes) {
      table.throw_error("warm_groups",
                        fmt::format("needs {} bytes on each router of \"{}\", but its cache_mib holds {}",
                                    warm_bytes, group.name, cache_bytes));
    }
    for (size_t index = 0; index < group.count; ++index)
      content.warm_host_indices.push_back(group.first_host_index + index);
  }
}

}  // namespace

void expand_content(TableReader& table, ExpansionState& state) {
  table.reject_unknown_keys({"name", "count", "seed", "size_bytes", "sizes_bytes", "zipf_exponent",
                             "origin_indices", "signing_key", "publish_at_s", "publish_timeout_s",
                             "expected_publish_result", "warm_groups", "format"});
  Scenario& scenario = state.scenario;
  const std::string name = read_unique_name(table, list_names(scenario.contents));
  const std::vector<uint64_t> sizes = read_sizes(table, state.random);
  if (scenario.objects.size() + sizes.size() > kMaxObjectCount) {
    table.throw_error("count", fmt::format("exceeds the limit of {} objects per scenario", kMaxObjectCount));
  }
  ContentGroup content{.name = name,
                       .name_prefix = fmt::format("/{}", escape_name(name)),
                       .first_object_index = scenario.objects.size(),
                       .count = sizes.size(),
                       .origin_host_indices = read_origins(table, scenario),
                       .is_trusted = table.get_choice<bool>("signing_key", {"untrusted", "trusted"}, true),
                       .zipf_exponent = table.get_number("zipf_exponent", kZipfExponentLimits, 0)};
  if (table.has_key("publish_at_s")) {
    content.timed_publish = {table.get_seconds("publish_at_s"), table.get_seconds("publish_timeout_s", 60s),
                             table.get_choice<bool>("expected_publish_result", {"error", "success"}, true)};
  }
  read_warm_groups(table, state, sizes, content);
  const bool is_tree = table.get_choice<bool>("format", {"file", "tree"}, false);
  if (is_tree && uses_baseline_client(scenario.run.baseline))
    table.throw_error("format", "must be \"file\" with this run.baseline, whose clients cannot read a tree");
  Random object_seeds(table.get_seed("seed", scenario.contents.size()));
  for (size_t index = 0; index < sizes.size(); ++index) {
    scenario.objects.push_back({.name = fmt::format("{}/{}", content.name_prefix, index),
                                .content_index = scenario.contents.size(),
                                .size_bytes = sizes[index],
                                .seed = object_seeds(),
                                .is_tree = is_tree});
  }
  scenario.contents.push_back(std::move(content));
}

}  // namespace rankcast::testbed
