#include "rollout/survey_result.hpp"

#include <set>

namespace rankcast {
namespace {

/// The ways to refer to a set of nodes.
struct NodeIndex {
  std::set<NodeId> node_ids;
  std::set<std::string> labels;
  std::set<std::string> addresses;

  void add_node(const NodeDescription& node) {
    node_ids.insert(node.node_id);
    labels.insert(node.get_label());
    addresses.insert(node.address.to_string());
  }

  /// A restart changes the node ID, and neighbors can see different addresses.
  [[nodiscard]] bool has_node(const NodeDescription& node) const {
    if (node.name.empty()) return addresses.contains(node.address.to_string());
    return node_ids.contains(node.node_id) || labels.contains(node.get_label());
  }
};

}  // namespace

SurveyResult make_survey_result(std::span<const SurveyReply> replies) {
  SurveyResult result;
  NodeIndex index;
  std::vector<NodeDescription> silent_nodes;
  for (const SurveyReply& reply : replies) {
    std::ranges::copy(reply.silent_nodes, std::back_inserter(silent_nodes));
    for (const auto& [node, bytes] : reply.reports) {
      const std::optional<RouterStatus> status = parse_router_status(bytes);
      if (node.role == Role::kRouter && !status) {
        silent_nodes.push_back(node);
      } else if (!index.node_ids.contains(node.node_id)) {
        index.add_node(node);
        node.role == Role::kRouter ? result.routers.push_back({node, *status})
                                   : result.origins.push_back(node);
      }
    }
  }
  // A description with a name replaces one that has only the address.
  std::ranges::stable_partition(silent_nodes, [](const NodeDescription& node) { return !node.name.empty(); });
  for (const NodeDescription& node : silent_nodes) {
    if (!index.has_node(node)) result.silent_nodes.push_back(node);
    index.add_node(node);
  }
  std::ranges::sort(result.routers, {}, [](const RouterReport& router) { return router.node.get_label(); });
  std::ranges::sort(result.silent_nodes, {}, &NodeDescription::get_label);
  return result;
}

std::vector<NodeDescription> list_missing_nodes(const std::vector<NodeDescription>& expected_nodes,
                                                const SurveyResult& result) {
  NodeIndex index;
  for (const RouterReport& router : result.routers) index.add_node(router.node);
  for (const NodeDescription& node : result.silent_nodes) index.add_node(node);
  std::vector<NodeDescription> nodes = result.silent_nodes;
  for (const NodeDescription& node : expected_nodes) {
    if (!index.has_node(node)) nodes.push_back(node);
    index.add_node(node);
  }
  return nodes;
}

void apply_inventory(std::span<const std::string> inventory, SurveyResult& result) {
  NodeIndex index;
  for (const RouterReport& router : result.routers) index.add_node(router.node);
  for (const NodeDescription& origin : result.origins) index.add_node(origin);
  result.silent_nodes.clear();
  for (const std::string& label : std::set(inventory.begin(), inventory.end())) {
    if (!index.labels.contains(label) && !index.addresses.contains(label))
      result.silent_nodes.push_back({.name = label});
  }
}

void remove_unlisted_routers(std::span<const std::string> inventory, SurveyResult& result) {
  const std::set labels(inventory.begin(), inventory.end());
  std::erase_if(result.routers, [&](const RouterReport& router) {
    return !labels.contains(router.node.get_label()) && !labels.contains(router.node.address.to_string());
  });
}

}  // namespace rankcast
