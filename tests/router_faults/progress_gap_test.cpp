// Checks that no client goes without progress for more than 1 s while one path to an origin stays intact.
// That bounds both the move to another path and the resumption after a path returns.
// RANKCAST_MESH_SEED_COUNT selects more seeds than the default.
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <set>

#include "testbed/simulator/simulation.hpp"
#include "tests/router_faults/random_mesh.hpp"

namespace rankcast::testbed {
namespace {

constexpr Duration kSamplingInterval = 10ms;

/// An interval in which a client has received no innovative slice.
struct ProgressGap {
  size_t client_index = 0;
  Duration begin{};
  Duration end{};

  [[nodiscard]] Duration get_duration() const { return end - begin; }
};

/// Returns whether the client has a path to an origin that no fault affects at any time of the gap.
bool has_intact_path(const Scenario& scenario, const ProgressGap& gap) {
  std::set<size_t> failed_links;
  for (const Fault& fault : scenario.faults) {
    if (fault.start_time > gap.end || fault.start_time + *fault.duration < gap.begin) continue;
    for (const LinkDirection& target : fault.link_directions) failed_links.insert(target.link_index);
    if (fault.action == FaultAction::kLinkDown) continue;
    const std::vector<size_t>& link_indices = scenario.hosts[fault.host_indices.at(0)].link_indices;
    failed_links.insert(link_indices.begin(), link_indices.end());
  }
  for (std::vector<size_t> pending{gap.client_index}; !pending.empty();) {
    const ScenarioHost& host = scenario.hosts[pending.back()];
    pending.pop_back();
    if (host.role == HostRole::kOrigin) return true;
    for (const size_t link_index : host.link_indices) {
      if (!failed_links.insert(link_index).second) continue;
      const ScenarioLink& link = scenario.links[link_index];
      pending.push_back(link.upstream_host_index);
      if (scenario.hosts[link.downstream_host_index].role != HostRole::kClient)
        pending.push_back(link.downstream_host_index);
    }
  }
  return false;
}

/// Runs until all clients have finished. Returns the longest gap that had an intact path.
ProgressGap find_longest_gap(const Scenario& scenario, Simulation& simulation) {
  std::vector<ProgressGap> gaps;
  for (size_t index = 0; index < scenario.hosts.size(); ++index) {
    const ScenarioHost& host = scenario.hosts[index];
    if (host.role == HostRole::kClient)
      gaps.push_back({.client_index = index, .begin = host.fetch.arrival_time});
  }
  std::vector<uint64_t> innovative_counts(scenario.hosts.size());
  ProgressGap longest_gap;
  for (Duration time = kSamplingInterval; !gaps.empty() && time < scenario.run.timeout;
       time += kSamplingInterval) {
    simulation.get_network().run_for(kSamplingInterval);
    for (ProgressGap& gap : gaps) {
      gap.end = time;
      while (gap.get_duration() > longest_gap.get_duration() && !has_intact_path(scenario, gap))
        gap.begin += kSamplingInterval;
      if (gap.get_duration() > longest_gap.get_duration()) longest_gap = gap;
      SimulatedClient& client = simulation.get_client(gap.client_index);
      client.record_counters(simulation.get_network().get_time());
      const uint64_t count = client.get_record().slices_received - client.get_record().slices_non_innovative;
      if (std::exchange(innovative_counts[gap.client_index], count) != count) gap.begin = time;
    }
    std::erase_if(
        gaps, [&](const ProgressGap& gap) { return simulation.get_client(gap.client_index).is_finished(); });
  }
  return longest_gap;
}

uint64_t get_seed_count() {
  const char* text = std::getenv("RANKCAST_MESH_SEED_COUNT");
  return text == nullptr ? 60 : std::stoull(text);
}

class RandomMeshTest : public testing::TestWithParam<uint64_t> {};

TEST_P(RandomMeshTest, RouterFaultsOnlyDelayFetches) {
  spdlog::set_level(spdlog::level::err);
  const std::string text = make_random_mesh_scenario(GetParam());
  SCOPED_TRACE(text);
  const Result<Scenario> scenario = parse_scenario(text);
  ASSERT_TRUE(scenario) << scenario.error().message;
  Simulation simulation(
      *scenario, {.payload_mode = GetParam() % 5 == 0 ? PayloadMode::kIncluded : PayloadMode::kOmitted});
  ASSERT_TRUE(simulation.run_setup());

  const ProgressGap gap = find_longest_gap(*scenario, simulation);
  RecordProperty("longest_gap_ms", static_cast<int>(gap.get_duration() / 1ms));
  EXPECT_LE(to_seconds(gap.get_duration()), 1)
      << scenario->get_host_name(gap.client_index) << " from " << to_seconds(gap.begin) << " s";

  const RunRecord& record = simulation.run_to_end();
  for (const ClientRecord& client : record.clients) {
    EXPECT_EQ(client.outcome, Outcome::kSuccess) << client.error_message;
    EXPECT_FALSE(client.has_corrupt_output || client.has_partial_output);
  }
  for (const NodeRecord& node : record.nodes) EXPECT_EQ(node.residual_pending_entries, 0U);
  EXPECT_EQ(simulation.get_network().get_busy_loop_count(), 0U);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomMeshTest, testing::Range(uint64_t{0}, get_seed_count()));

// journal/router-faults.md describes the bug that each of these seeds has exposed.
INSTANTIATE_TEST_SUITE_P(Regressions, RandomMeshTest,
                         testing::Values(788, 1515, 1847, 2424, 2745, 2786, 3655, 5313, 6919));

}  // namespace
}  // namespace rankcast::testbed
