// Expands each kind of table into the Scenario. A table may refer only to the kinds that are declared above
// it.
#pragma once

#include <map>

#include "testbed/scenario/link_class.hpp"
#include "testbed/scenario/scenario.hpp"

namespace rankcast::testbed {

inline constexpr size_t kMaxHostCount = 1'000'000;
inline constexpr size_t kMaxLinkCount = 2'000'000;
inline constexpr Interval kExtraRttLimitsMs{0, 60'000};
inline constexpr Interval kZipfExponentLimits{0, 100};
inline constexpr Interval kClockOffsetLimitsMs{-1e12, 1e12};

/// The shared link that the next client of a router joins.
struct OpenSharedLink {
  size_t link_index = 0;
  size_t free_slot_count = 0;
  size_t address_index = 0;  ///< That of its first client.
};

/// By router, or only at SIZE_MAX for links that are shared across routers.
using OpenSharedLinks = std::map<size_t, OpenSharedLink>;

struct ExpansionState {
  Scenario scenario;
  std::vector<LinkClass> link_classes;
  std::vector<size_t> region_counts;                    ///< Per node group; 0 without regions.
  std::map<size_t, uint64_t> warm_bytes;                ///< Per router, by group.
  std::map<size_t, OpenSharedLinks> open_shared_links;  ///< With `shared_across_groups`, by link class.
  std::map<size_t, size_t> address_counts;              ///< Of clients, by service area.

  size_t region_pair_count = 0;  ///< Of all [[region_rtts]], with repetitions.

  /// Reseeded for each table, so that changing one table does not resample the others.
  Random random{0};
};

void expand_node_group(TableReader& table, ExpansionState& state);
void assign_regions(ExpansionState& state);
void expand_region_rtts(TableReader& table, ExpansionState& state);
void expand_links(TableReader& table, ExpansionState& state);
void expand_content(TableReader& table, ExpansionState& state);
void expand_client_group(TableReader& table, ExpansionState& state);
void add_implicit_links(Scenario& scenario);
void expand_fault(TableReader& table, ExpansionState& state);
void expand_criterion(TableReader& table, ExpansionState& state);

/// Returns whether each region is in the array `key`, or an empty vector without that key.
std::vector<bool> read_regions(TableReader& table, std::string_view key, const Scenario& scenario);
bool is_in_regions(const ScenarioHost& host, const std::vector<bool>& regions);

template <class Named>
std::vector<std::string_view> list_names(const std::vector<Named>& values) {
  std::vector<std::string_view> names(values.size());
  std::ranges::transform(values, names.begin(), &Named::name);
  return names;
}

/// Reads the `name` key.
std::string read_unique_name(TableReader& table, const std::vector<std::string_view>& existing_names);

}  // namespace rankcast::testbed
