// What the expansion of client groups shares with that of node groups and links.
#pragma once

#include "testbed/scenario/sections.hpp"

namespace rankcast::testbed {

/// Indices within a group.
struct IndexRange {
  size_t begin = 0;
  size_t end = 0;
};

/// Reads `name` and `count`, and adds the group and its hosts.
HostGroup add_group(TableReader& table, Scenario& scenario, HostRole role, uint64_t cache_bytes);
void check_link_count(const TableReader& table, std::string_view key, size_t link_count);
void add_link(ExpansionState& state, size_t downstream_host_index, size_t upstream_host_index,
              size_t class_index);

/// Samples the parameters and the seed of `link`, and returns its index.
size_t add_shared_link(ExpansionState& state, SharedLink link);
bool read_same_region(TableReader& table, const ExpansionState& state, size_t group_index,
                      size_t other_group_index);

/// Returns the members of the group in the region that corresponds to that of the host. A group without
/// `region_count` is one region.
IndexRange find_region_members(const ExpansionState& state, size_t group_index, size_t host_index);

}  // namespace rankcast::testbed
