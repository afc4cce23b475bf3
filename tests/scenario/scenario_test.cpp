#include "testbed/scenario/scenario.hpp"

#include <gmock/gmock.h>

#include <set>

namespace rankcast::testbed {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

/// Hosts 0 to 2 are origins, 3 to 6 are routers, and the clients follow. The text has 15 lines.
constexpr std::string_view kBaseText = R"(schema_version = 1
node_groups = [{name = "origin", role = "origin", count = 3},
               {name = "edge", role = "router", count = 4, cache_mib = 16, region_count = 2}]
[link_classes]
lan = {downlink_mbps = [10, 1000], uplink_mbps = 5, rtt_ms = 20}
[[links]]
downstream = "edge"
upstream = "origin"
link_class = "lan"
degree = 2
offset = 1
[[content]]
name = "patch"
sizes_bytes = [0, 100, 200]
zipf_exponent = 1
)";
constexpr size_t kFirstClientIndex = 7;

constexpr std::string_view kClientText = R"([[client_groups]]
name = "console"
count = 10000
content = "patch"
arrival = {process = "truncated_exponential", start_s = 5, end_s = 15, scale_s = 1}
interfaces = [{link_class = "lan", router_group = "edge", zipf_exponent = 1},
              {link_class = "lan", router_group = "edge", same_region = true}]
)";

Scenario expand_text(std::string_view text, std::string_view more_text = "", uint64_t seed = 1) {
  Result<Scenario> scenario = parse_scenario(fmt::format("{}{}{}", kBaseText, text, more_text), "test", seed);
  if (!scenario) throw std::runtime_error(scenario.error().message);
  return *scenario;
}

std::string get_error(std::string_view text) {
  const Result<Scenario> scenario = parse_scenario(fmt::format("{}{}", kBaseText, text), "test");
  return scenario ? "no error" : scenario.error().message;
}

template <class Predicate>
double get_client_share(const Scenario& scenario, Predicate predicate) {
  const auto clients = std::span(scenario.hosts).subspan(kFirstClientIndex);
  return static_cast<double>(std::ranges::count_if(clients, predicate)) / static_cast<double>(clients.size());
}

size_t get_upstream(const Scenario& scenario, const ScenarioHost& host, size_t interface_index) {
  return scenario.links[host.link_indices[interface_index]].upstream_host_index;
}

constexpr std::string_view kDiscoveryText = R"(schema_version = 1
link_classes.lan = {downlink_mbps = 10, uplink_mbps = 5, rtt_ms = 20}
node_groups = [{name = "edge", role = "router", count = 4, region_count = 2},
               {name = "bootstrap", role = "router", count = 3},
               {name = "origin", role = "origin", count = 1}]
content = [{name = "patch", size_bytes = 1}]
faults = [{at_s = 1, action = "partition", group = "edge", indices = [0, 1], with_clients = true}]
[[client_groups]]
name = "console"
count = 50
content = "patch"
interfaces = [{link_class = "lan", router_group = "edge", discovery = true, bootstrap_group = "bootstrap"}]
)";

TEST(ScenarioTest, ClientReachesItsRegionAndListsOnlyTheBootstrapRouters) {
  const Scenario scenario = parse_scenario(kDiscoveryText).value();
  std::set<std::pair<size_t, size_t>> addresses;
  for (size_t host_index = scenario.groups.back().first_host_index; host_index < scenario.hosts.size();
       ++host_index) {
    std::set<size_t> listed_routers;
    std::set<size_t> other_routers;
    for (const size_t link_index : scenario.list_host_links(host_index)) {
      const ScenarioLink& link = scenario.links[link_index];
      (link.bootstrap_index ? listed_routers : other_routers).insert(link.upstream_host_index);
      EXPECT_EQ(link.remote_rtt.has_value(), link.bootstrap_index.has_value());
      addresses.emplace(link.service_area_index.value(), link.address_index);
    }
    const size_t first_router_index = 2 * scenario.hosts[host_index].region_index.value();
    EXPECT_THAT(listed_routers,
                testing::UnorderedElementsAre(4 + (host_index % 3), 4 + ((host_index + 1) % 3)));
    EXPECT_THAT(other_routers, ElementsAre(first_router_index, first_router_index + 1));
  }
  EXPECT_EQ(addresses.size(), 50);
}

TEST(ScenarioTest, ImplicitLinksHaveThePropertiesAndFaultsOfExplicitOnes) {
  const auto expand_clients = [](std::string_view keys) {
    return expand_text(fmt::format(R"([[client_groups]]
name = "console"
count = 20
content = "patch"
interfaces = [{{link_class = "lan", router_group = "edge", discovery = true, remote_rtt_ms = 70{}}}]
)",
                                   keys),
                       R"([[faults]]
at_s = 1
action = "partition"
group = "edge"
indices = [0, 2]
with_clients = true
direction = "outbound"
[[faults]]
at_s = 1
action = "add_loss"
group = "edge"
indices = [3]
probability = 0.5
direction = "downlink"
[[faults]]
at_s = 1
action = "link_down"
group = "console"
indices = [1, 2, 3]
direction = "uplink"
)");
  };
  const Scenario expected = expand_clients("");
  const Scenario scenario = expand_clients(R"(, bootstrap_group = "edge")");
  size_t implicit_count = 0;
  for (size_t expected_index = 0; expected_index < expected.links.size(); ++expected_index) {
    const ScenarioLink& expected_link = expected.links[expected_index];
    if (expected_link.downstream_host_index < kFirstClientIndex) continue;
    const size_t primary_index = scenario.hosts[expected_link.downstream_host_index].link_indices.front();
    const size_t index = scenario.find_link(primary_index, expected_link.upstream_host_index).value();
    implicit_count += index >= scenario.links.size() ? 1 : 0;
    EXPECT_EQ(scenario.make_link(index).remote_rtt, expected_link.remote_rtt);
    EXPECT_EQ(scenario.find_link(primary_index, 0), std::nullopt);
    for (const Direction direction : kDirections) {
      EXPECT_EQ(scenario.get_link_ends({index, direction}),
                expected.get_link_ends({expected_index, direction}));
      for (size_t fault_index = 0; fault_index < scenario.faults.size(); ++fault_index) {
        EXPECT_EQ(scenario.is_link_affected(scenario.faults[fault_index], {index, direction}),
                  expected.is_link_affected(expected.faults[fault_index], {expected_index, direction}));
      }
    }
  }
  EXPECT_GT(implicit_count, 10);
}

TEST(ScenarioTest, PartitionWithClientsBlocksOnlyTheLinksThatLeaveTheRegion) {
  const Scenario scenario = parse_scenario(kDiscoveryText).value();
  std::vector<LinkDirection> expected_directions;
  for (size_t index = 0; index < scenario.links.size(); ++index) {
    const ScenarioLink& link = scenario.links[index];
    if (!link.bootstrap_index || scenario.hosts[link.downstream_host_index].region_index != 0) continue;
    for (const Direction direction : kDirections) expected_directions.push_back({index, direction});
  }
  ASSERT_FALSE(expected_directions.empty());
  EXPECT_THAT(scenario.faults[0].link_directions, testing::UnorderedElementsAreArray(expected_directions));
}

TEST(ScenarioTest, RegionsSetTheHomesOfClientsAndTheRoundTripsOfLinks) {
  const Scenario scenario = parse_scenario(R"(schema_version = 1
link_classes.lan = {downlink_mbps = 10, uplink_mbps = 5, rtt_ms = 20}
node_groups = [{name = "edge", role = "router", count = 4, region_count = 4}, {name = "origin", role = "origin", count = 1}]
region_rtts = [{regions = [1], rtt_ms = 100}, {regions = [2], other_regions = [1], rtt_ms = 10}]
links = [{downstream = "edge", upstream = "edge", link_class = "lan", offset = 1}]
content = [{name = "patch", size_bytes = 1}]
[[client_groups]]
name = "console"
count = 2
content = "patch"
regions = [1, 3]
interfaces = [{link_class = "lan", router_group = "edge", discovery = true}]
)")
                                .value();
  const auto get_delay = [](const ScenarioLink& link) { return link.parameters.uplink.delay; };
  std::vector<Duration> delays;
  std::ranges::transform(std::span(scenario.links).first(4), std::back_inserter(delays), get_delay);
  EXPECT_THAT(delays, ElementsAre(60ms, 15ms, 10ms, 10ms));
  const auto list_remote_rtts = [&](size_t host_index) {
    std::vector<Duration> rtts(4);
    for (const size_t index : scenario.list_host_links(host_index))
      rtts[scenario.links[index].upstream_host_index] = scenario.links[index].remote_rtt.value_or(0s);
    return rtts;
  };
  EXPECT_THAT(list_remote_rtts(5), ElementsAre(100ms, 0ms, 10ms, 100ms));
  EXPECT_THAT(list_remote_rtts(6), ElementsAre(60ms, 100ms, 60ms, 0ms));
}

TEST(ScenarioTest, TheAddressBlocksOfAZoneHaveAPrefixOfTheirOwn) {
  constexpr std::string_view kTemplate = R"(schema_version = 1
link_classes.lan = {{downlink_mbps = 10, uplink_mbps = 5, rtt_ms = 20}}
node_groups = [{{name = "zone", role = "router", count = 3, region_count = {}, zone = true}},
               {{name = "other", role = "router", count = 1}}, {{name = "origin", role = "origin", count = 1}}]
content = [{{name = "patch", size_bytes = 1}}]
[[client_groups]]
name = "console"
count = 1
content = "patch"
interfaces = [{{link_class = "lan", router_group = "zone", discovery = true, bootstrap_group = "other"}}]
)";
  const Scenario scenario = parse_scenario(fmt::format(kTemplate, 3)).value();
  std::vector<uint32_t> blocks;
  for (const ScenarioHost& host : std::span(scenario.hosts).first(4))
    blocks.push_back(get_address_block(host.service_area_index.value()));
  EXPECT_THAT(blocks, ElementsAre(4, 5, 6, 8));
  EXPECT_EQ(scenario.hosts[0].zone_bit_count, 2);
  EXPECT_THAT(parse_scenario(fmt::format(kTemplate, 1)).error().message,
              testing::HasSubstr("requires a region_count from 2 to 8"));
}

TEST(ScenarioTest, ShippedScenariosLoadWithoutWarnings) {
  for (const auto& entry : std::filesystem::recursive_directory_iterator(RANKCAST_SCENARIO_DIRECTORY)) {
    if (entry.path().extension() != ".toml") continue;
    const Result<Scenario> scenario = load_scenario(entry.path());
    ASSERT_TRUE(scenario) << scenario.error().message;
    EXPECT_THAT(scenario->warnings, testing::IsEmpty()) << entry.path();
  }
}

TEST(ScenarioTest, LinksFollowOffsetAndDegree) {
  const Scenario scenario = expand_text("");
  EXPECT_EQ(scenario.links.size(), 8);
  EXPECT_EQ(get_upstream(scenario, scenario.hosts[4], 0), 2);
  EXPECT_EQ(get_upstream(scenario, scenario.hosts[4], 1), 0);
  EXPECT_EQ(scenario.get_host_name(4), "edge-1");
}

TEST(ScenarioTest, ClientsFollowTheirDistributions) {
  const Scenario scenario = expand_text(kClientText);
  using Host = const ScenarioHost&;
  EXPECT_NEAR(get_client_share(scenario, [](Host host) { return host.fetch.object_index == 0; }), 6.0 / 11,
              0.02);
  EXPECT_NEAR(get_client_share(scenario, [](Host host) { return host.fetch.arrival_time < 6s; }), 0.632,
              0.02);
  EXPECT_NEAR(get_client_share(scenario, [&](Host host) { return get_upstream(scenario, host, 0) == 3; }),
              0.48, 0.02);
  const auto is_below_geometric_mean = [&](Host host) {
    return scenario.links[host.link_indices[0]].parameters.downlink.rate_bps < 100e6;
  };
  EXPECT_NEAR(get_client_share(scenario, is_below_geometric_mean), 0.5, 0.02);
  const auto is_in_one_region = [&](Host host) {
    return scenario.hosts[get_upstream(scenario, host, 1)].region_index == host.region_index;
  };
  EXPECT_EQ(get_client_share(scenario, is_in_one_region), 1);
}

TEST(ScenarioTest, TheSeedChangesSamplingButNotContent) {
  const Scenario scenario = expand_text(kClientText);
  const Scenario other = expand_text(kClientText, "", 2);
  EXPECT_EQ(scenario.hosts.back().fetch.arrival_time,
            expand_text(kClientText).hosts.back().fetch.arrival_time);
  EXPECT_NE(scenario.hosts.back().fetch.arrival_time, other.hosts.back().fetch.arrival_time);
  EXPECT_EQ(scenario.objects[1].seed, other.objects[1].seed);
}

TEST(ScenarioTest, AnIntervalStaggersASampledFraction) {
  const Scenario scenario = expand_text(
      "[[faults]]\nat_s = 1\naction = 'crash'\ngroup = 'edge'\nfraction = 0.5\ninterval_s = 2\nduration_s = "
      "4");
  ASSERT_EQ(scenario.faults.size(), 2);
  EXPECT_NE(scenario.faults[0].host_indices, scenario.faults[1].host_indices);
  EXPECT_EQ(scenario.faults[1].start_time, 3s);
  EXPECT_EQ(scenario.faults[1].duration, 4s);
}

TEST(ScenarioTest, AnOutboundPartitionBlocksOnlyWhatTheTargetsSend) {
  const Scenario scenario = expand_text(
      "[[faults]]\nat_s = 1\naction = 'partition'\ngroup = 'edge'\nindices = [1]\ndirection = 'outbound'");
  EXPECT_THAT(scenario.faults[0].link_directions,
              ElementsAre(LinkDirection{2, Direction::kUplink}, LinkDirection{3, Direction::kUplink}));
}

TEST(ScenarioTest, APartitionedRegionKeepsItsClients) {
  const Scenario scenario =
      expand_text(kClientText, "[[faults]]\nat_s = 1\naction = 'partition'\ngroup = 'edge'\nregions = [1]");
  EXPECT_THAT(scenario.faults[0].host_indices, ElementsAre(5, 6));
  EXPECT_EQ(scenario.faults[0].link_directions.size(), 8);
}

TEST(ScenarioTest, ErrorsNameTheKeyAndTheLine) {
  EXPECT_THAT(get_error("sed = 1"), HasSubstr(R"(test: line 16: "content.sed" is an unknown key)"));
  EXPECT_THAT(get_error("count = 2"), HasSubstr(R"(line 14: "content.sizes_bytes" has 3 elements)"));
  EXPECT_THAT(get_error("origin_indices = [3]"), HasSubstr("must be a number from 0 to 2"));
  EXPECT_THAT(get_error("[run]\ntimeout_s = nan"), HasSubstr(R"(line 17: "run.timeout_s" must be a number)"));
  EXPECT_THAT(get_error("[[faults]]\naction = 'crash'"), HasSubstr(R"(line 16: "faults.at_s" is required)"));
  EXPECT_THAT(get_error("[[criteria]]\nmetric = 'speed'"), HasSubstr(R"("criteria.metric" is "speed")"));
  EXPECT_THAT(get_error("\n[run"), HasSubstr("line 17"));
}

TEST(ScenarioTest, AKeyWithoutEffectGivesAWarning) {
  EXPECT_THAT(expand_text("publish_timeout_s = 1").warnings,
              ElementsAre(HasSubstr(R"(line 16: "content.publish_timeout_s" has no effect)")));
}

TEST(ScenarioTest, AcceptsAByteOrderMarkAndCrlf) {
  std::string text = "\xEF\xBB\xBF";
  for (const char character : kBaseText) text += character == '\n' ? " \r\n" : std::string(1, character);
  EXPECT_TRUE(parse_scenario(text));
}

TEST(ScenarioTest, NamesCannotFormPaths) { EXPECT_EQ(escape_name("../a b"), "%2E.%2Fa%20b"); }

TEST(ObjectBytesTest, AnyRangeMatchesTheWholeObject) {
  const ContentObject object{.size_bytes = 20'000, .seed = 7};
  Bytes bytes(object.size_bytes);
  generate_object_bytes(object, 0, bytes);
  EXPECT_EQ(std::set(bytes.begin(), bytes.end()).size(), 256);
  EXPECT_TRUE(matches_object_bytes(object, 4001, ByteSpan(bytes).subspan(4001, 9000)));
  bytes.back() ^= 1U;
  EXPECT_FALSE(matches_object_bytes(object, 0, bytes));
}

TEST(ScenarioTest, ClockOffsetsAreUniformPerNodeAndMayBeNegative) {
  const Scenario scenario =
      expand_text("[[faults]]\naction = 'step_clock'\ngroup = 'edge'\nat_s = 1\nstep_ms = -250\n");
  EXPECT_EQ(scenario.faults[0].clock_step, -250ms);
  const auto count_offsets_below = [](std::string_view value, Duration limit) {
    const Scenario nodes =
        parse_scenario(fmt::format("schema_version = 1\nnode_groups = [{{name = 'edge', role = 'router', "
                                   "count = 1000, clock_offset_ms = {}}}]",
                                   value))
            .value();
    return std::ranges::count_if(nodes.hosts,
                                 [&](const ScenarioHost& host) { return host.clock_offset < limit; });
  };
  EXPECT_NEAR(count_offsets_below("[-1000, 3000]", 0s), 250, 50);
  EXPECT_NEAR(count_offsets_below("[0, 260]", 130ms), 500, 50);
  EXPECT_EQ(count_offsets_below("-5", -4ms), 1000);
  EXPECT_THAT(
      get_error(fmt::format("{}[[faults]]\naction = 'step_clock'\ngroup = 'console'\nat_s = 1", kClientText)),
      HasSubstr("must name a node group"));
}

}  // namespace
}  // namespace rankcast::testbed
