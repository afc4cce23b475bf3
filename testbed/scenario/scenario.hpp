// An expanded scenario: every host, link, object and fault, with all sampling done. Times are relative to
// time 0. The same text and seed give the same scenario on both back ends and on every shard.
#pragma once

#include <algorithm>
#include <filesystem>
#include <map>
#include <optional>
#include <ranges>
#include <set>
#include <string>

#include "base/bytes.hpp"
#include "base/result.hpp"
#include "testbed/link/link_parameters.hpp"

namespace rankcast::testbed {

enum class Environment : uint8_t { kSingleHost, kCluster };

/// A design to compare with. Each replaces one mechanism of the product.
enum class Baseline : uint8_t {
  kNone,
  kFullRankOnly,
  kUnmixedForwarding,
  kCounterRule,
  kUncodedMultipath,
  kPerRequestTimers,
};

/// Returns whether the baseline replaces the product's client.
inline bool uses_baseline_client(Baseline baseline) {
  return baseline == Baseline::kUncodedMultipath || baseline == Baseline::kPerRequestTimers;
}

/// The `--service` option of all routers.
enum class RouterService : uint8_t { kDefault, kOrdered, kEqual };

struct RunSettings {
  Environment environment = Environment::kSingleHost;
  size_t cores = 1;
  double memory_gib = 8;
  Duration setup_timeout = 60s;
  Duration timeout = 600s;
  Duration unavailable_timeout = 60s;
  Baseline baseline = Baseline::kNone;
  RouterService service = RouterService::kDefault;
};

enum class HostRole : uint8_t { kOrigin, kRouter, kClient };

/// A node group or a client group: the hosts [first_host_index, first_host_index + count).
struct HostGroup {
  std::string name;
  HostRole role = HostRole::kClient;
  size_t first_host_index = 0;
  size_t count = 0;
};

/// An interface with `discovery` lists this many routers of its bootstrap group.
inline constexpr size_t kBootstrapRouterCount = 2;

/// The address plans of both back ends have this many client prefixes.
inline constexpr size_t kMaxServiceAreaCount = 800;

/// Both back ends number the client prefixes like this. Block 0 has the other addresses of a simulation.
constexpr uint32_t get_address_block(size_t service_area_index) {
  return static_cast<uint32_t>(service_area_index + 1);
}

/// The first blocks of both address plans are aligned to this count.
inline constexpr size_t kMaxZoneRegionCount = 8;

enum class OutputKind : uint8_t { kFile, kHashSink };
enum class ExpectedResult : uint8_t { kSuccess, kUnavailable, kSuccessOrUnavailable, kError, kCancelled };

struct FetchPlan {
  size_t object_index = 0;
  Duration arrival_time{};
  OutputKind output = OutputKind::kHashSink;
  ExpectedResult expected_result = ExpectedResult::kSuccess;
};

struct ScenarioHost {
  HostRole role = HostRole::kClient;
  size_t group_index = 0;
  std::optional<size_t> region_index;  ///< A client is in the region of its first router.

  /// Indexed by `interface_index`: the links on which the host is downstream, then the others. A client's
  /// interface i is its socket i. A link to an alternate router is listed only by that router.
  std::vector<size_t> link_indices;
  std::optional<size_t> egress_link_index;   ///< In Scenario::shared_links.
  std::optional<size_t> service_area_index;  ///< Set for a router that clients can discover.
  /// The router also announces the prefix of its group's service areas, which is this many bits shorter.
  uint8_t zone_bit_count = 0;
  uint64_t cache_bytes = 0;                ///< 0: the default of the daemon.
  uint64_t disk_cache_bytes = 0;           ///< 0: no disk tier.
  std::optional<double> egress_limit_bps;  ///< The router's --egress-limit.
  Duration clock_offset{};                 ///< Added to the wall clock of a node.
  FetchPlan fetch;                         ///< Clients only.
};

/// A link that carries the traffic of several clients: the egress link of a router, or a link between that
/// and the access links.
struct SharedLink {
  bool is_egress = false;
  size_t router_index = 0;  ///< The host that has the egress link, or that the clients have sampled.
  size_t class_index = 0;
  LinkParameters parameters;
  uint64_t seed = 0;
};

/// Joins two hosts. For a client, `parameters` describes the access link.
struct ScenarioLink {
  size_t downstream_host_index = 0;
  size_t upstream_host_index = 0;
  size_t class_index = 0;  ///< In Scenario::link_class_names.
  LinkParameters parameters;
  uint64_t downlink_seed = 0;  ///< For LinkModel.
  uint64_t uplink_seed = 0;

  std::optional<size_t> egress_link_index;  ///< In Scenario::shared_links. That of the upstream host.

  // The other members apply to clients only.
  std::optional<size_t> shared_link_index;

  /// The links to the interface's alternate routers follow this one, and use its access link.
  size_t alternate_count = 0;
  std::optional<size_t> primary_link_index;  ///< Set in each of those links.
  bool is_backup = false;
  std::optional<uint64_t> budget_bytes;

  /// Set with `discovery`. A service area is one region of one router group, and has one client prefix.
  std::optional<size_t> service_area_index;
  std::optional<Duration> remote_rtt;     ///< The extra RTT, if the router is outside that service area.
  std::optional<size_t> bootstrap_index;  ///< The router's index in the path, if the path lists it.
  Duration default_remote_rtt{};          ///< Applies to regions without [[region_rtts]].
  size_t address_index = 0;  ///< Numbers the public IP addresses of the clients in that service area.

  /// Returns those of `egress_link_index` and `shared_link_index` that are set, in that order.
  [[nodiscard]] std::vector<size_t> list_shared_links() const;
};

/// A publish that happens after time 0.
struct TimedPublish {
  Duration start_time{};
  Duration timeout = 60s;
  bool is_success_expected = true;
};

/// One [[content]] table: the objects [first_object_index, first_object_index + count).
struct ContentGroup {
  std::string name;
  std::string name_prefix;  ///< /NAME, for limiting an origin to the contents that it may store.
  size_t first_object_index = 0;
  size_t count = 0;
  std::vector<size_t> origin_host_indices;
  std::vector<size_t> warm_host_indices;  ///< The routers that hold every object at time 0.
  bool is_trusted = true;
  std::optional<TimedPublish> timed_publish;  ///< nullopt: published in setup.
  double zipf_exponent = 0;
};

struct ContentObject {
  std::string name;  ///< /NAME/INDEX
  size_t content_index = 0;
  uint64_t size_bytes = 0;
  uint64_t seed = 0;
  bool is_tree = false;  ///< Its bytes are divided among the files of a directory.
};

/// Writes the bytes of `object` from `offset`, at several GB/s and in any order.
void generate_object_bytes(const ContentObject& object, uint64_t offset, MutableByteSpan destination);

/// Returns whether `bytes` are the bytes of `object` from `offset`.
bool matches_object_bytes(const ContentObject& object, uint64_t offset, ByteSpan bytes);

enum class FaultAction : uint8_t {
  kCrash,
  kStart,
  kPowerLoss,
  kPause,
  kPartition,
  kLinkDown,
  kNatRebind,
  kSetMtu,
  kCancel,
  kCorruptPayload,
  kCorruptStorage,
  kSetRate,
  kStepClock,
  kAddLoss,
};

/// Returns the value of the `action` key.
std::string_view to_string(FaultAction action);

struct LinkDirection {
  size_t link_index = 0;
  Direction direction = Direction::kDownlink;
  auto operator<=>(const LinkDirection&) const = default;
};

/// A [[faults]] table with `interval_s` becomes one Fault per target.
struct Fault {
  FaultAction action = FaultAction::kCrash;

  /// If set, `start_time` counts from the acknowledgement of the last object of this timed content.
  std::optional<size_t> after_publish_content_index;
  Duration start_time{};
  std::optional<Duration> duration;  ///< nullopt: permanent.
  std::vector<size_t> host_indices;

  /// kPartition and kLinkDown: the directions to block. kSetMtu: both directions of each link. kAddLoss: the
  /// lossy directions. kNatRebind: the uplink of each link whose downstream end changes its address.
  /// It is sorted, and has no implicit link; see Scenario::is_link_affected().
  std::vector<LinkDirection> link_directions;

  /// kPartition: the sorted hosts on the side of the targets. Otherwise the targets, if they are nodes and
  /// the fault covers all their links to clients.
  std::vector<size_t> member_indices;
  std::array<bool, 2> has_direction{};  ///< By Direction, for the latter case.
  size_t mtu_bytes = 0;                 ///< kSetMtu
  double probability = 0;               ///< kCorruptPayload and kAddLoss
  size_t content_index = 0;             ///< kCorruptStorage
  uint64_t byte_count = 0;              ///< kCorruptStorage: per target, over all objects of the content.
  Duration clock_step{};                ///< kStepClock
  uint64_t seed = 0;

  // kSetRate
  double rate_multiplier = 1;
  std::vector<size_t> rate_link_indices;    ///< In Scenario::links. None leads to an alternate router.
  std::vector<size_t> egress_link_indices;  ///< In Scenario::shared_links.

  /// kPartition: the directions to block on the targets' links to publishers, which are not in
  /// Scenario::links.
  bool blocks_outbound = false;
  bool blocks_inbound = false;
};

enum class Statistic : uint8_t { kMean, kMax, kP50, kP95, kP99 };

/// Returns the value of the `statistic` key.
std::string_view to_string(Statistic statistic);

struct Criterion {
  std::string metric;  ///< The parser accepts only known names.
  std::optional<Statistic> statistic;
  std::optional<double> min;
  std::optional<double> max;
  std::vector<size_t> group_indices;  ///< Empty: all applicable groups.
};

struct Scenario {
  std::string name;
  std::string description;
  uint64_t seed = 0;
  RunSettings run;
  size_t region_count = 0;  ///< The largest `region_count` of a node group.
  size_t service_area_count = 0;
  std::vector<std::string> link_class_names;
  std::vector<HostGroup> groups;
  std::vector<ScenarioHost> hosts;  ///< Origins and routers in file order, then clients.
  std::vector<ScenarioLink> links;

  /// The primary links of the interfaces with `discovery` for which `links` lacks a router that clients can
  /// discover. Each has an implicit link to each such router, with an index from `links.size()`.
  std::vector<size_t> implicit_primary_indices;
  std::map<std::pair<size_t, size_t>, Duration> region_rtts;  ///< The lower region index is first.
  std::vector<SharedLink> shared_links;
  std::vector<ContentGroup> contents;
  std::vector<ContentObject> objects;
  std::vector<Fault> faults;  ///< In file order.
  std::vector<Criterion> criteria;
  std::vector<std::string> warnings;  ///< One per key that has no effect. load_scenario() logs them.

  /// Returns GROUP-INDEX, such as edge-3. It is a valid file name.
  [[nodiscard]] std::string get_host_name(size_t host_index) const;
  [[nodiscard]] size_t count_hosts(HostRole role) const;

  /// Returns the host indices of all `warm_groups`.
  [[nodiscard]] std::set<size_t> list_warm_routers() const;

  /// Returns the link of an interface, followed by the links to its alternate routers.
  [[nodiscard]] std::ranges::iota_view<size_t, size_t> list_interface_links(size_t link_index) const {
    return std::views::iota(link_index, link_index + links[link_index].alternate_count + 1);
  }

  [[nodiscard]] bool has_blocked_udp() const {
    return std::ranges::any_of(links,
                               [](const ScenarioLink& link) { return link.parameters.is_udp_blocked; });
  }

  /// Returns whether the client of `link` has the public address of its shared link.
  [[nodiscard]] bool has_shared_address(const ScenarioLink& link) const {
    return link.shared_link_index && shared_links[*link.shared_link_index].parameters.has_nat;
  }

  /// Returns the host indices of the sender and the receiver.
  [[nodiscard]] std::pair<size_t, size_t> get_link_ends(LinkDirection link_direction) const;

  /// Returns all links of the host, including those to alternate routers, but no implicit link.
  [[nodiscard]] std::vector<size_t> list_host_links(size_t host_index) const;

  /// Returns the RTT that [[region_rtts]] gives to the regions of two nodes, if any.
  [[nodiscard]] std::optional<Duration> find_region_rtt(size_t host_index, size_t other_host_index) const;

  /// Returns the link from the interface of the link `primary_index` to another router.
  [[nodiscard]] ScenarioLink make_alternate_link(size_t primary_index, size_t router_index) const;

  // These include the implicit links.
  [[nodiscard]] size_t count_links() const;
  [[nodiscard]] std::optional<size_t> find_link(size_t primary_index, size_t router_index) const;
  [[nodiscard]] ScenarioLink make_link(size_t link_index) const;
  [[nodiscard]] size_t get_primary_index(size_t link_index) const;
  [[nodiscard]] bool is_link_affected(const Fault& fault, LinkDirection link_direction) const;
};

/// Returns `name` as a file name or name component. Unusual characters are percent-encoded.
std::string escape_name(std::string_view name);

/// Errors have ErrorCode::kInvalidArgument and name `source_name`, the line and the key. `seed` replaces the
/// seed of the text.
Result<Scenario> parse_scenario(std::string_view text, std::string_view source_name = "scenario",
                                std::optional<uint64_t> seed = std::nullopt);
Result<Scenario> load_scenario(const std::filesystem::path& path,
                               std::optional<uint64_t> seed = std::nullopt);
void log_warnings(const Scenario& scenario, std::string_view source_name);

}  // namespace rankcast::testbed
