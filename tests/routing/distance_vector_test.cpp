// Runs the distance vector on random graphs, with an arbitrary interleaving of messages and faults.
#include "routing/distance_vector.hpp"

#include <gtest/gtest.h>

#include <deque>

#include "base/random.hpp"

namespace rankcast {
namespace {

constexpr size_t kOriginCount = 2;

/// Link i has the faces 2i and 2i + 1. Nodes below kOriginCount are origins.
class RandomGraph {
 public:
  explicit RandomGraph(uint64_t seed) : random_(seed), nodes_(4 + random_.sample_below(12)) {
    for (size_t index = 0; index < nodes_.size(); ++index) restart_node(index);
    for (size_t index = 1; index < nodes_.size(); ++index) {
      for (size_t count = 1 + random_.sample_below(3); count > 0; --count) {
        faces_.push_back({.node_index = index});
        faces_.push_back({.node_index = random_.sample_below(index)});
        restart_session(faces_.size() - 1);
      }
    }
  }

  void inject_fault() {
    const size_t face_index = random_.sample_below(faces_.size());
    switch (random_.sample_below(8)) {
      case 0:
        restart_node(faces_[face_index].node_index);
        break;
      case 1:
        restart_session(face_index);
        break;
      case 2:
        set_face_state(face_index, NeighborState::kQuarantined);
        break;
      case 3:
      case 4:
        set_face_state(face_index, NeighborState::kSilent);
        break;
      default:
        set_face_state(face_index, NeighborState::kUsable);
    }
  }

  /// Returns false if no message is in flight.
  bool deliver_message() {
    const size_t first_index = random_.sample_below(faces_.size());
    for (size_t offset = 0; offset < faces_.size(); ++offset) {
      const size_t face_index = (first_index + offset) % faces_.size();
      Face& face = faces_[face_index];
      if (face.incoming_updates.empty()) continue;
      nodes_[face.node_index].routes->apply_update(FaceId{face_index}, face.incoming_updates.front());
      face.incoming_updates.pop_front();
      nodes_[face.node_index].routes->update_routes({});
      return true;
    }
    return false;
  }

  /// A face that stays silent on one side becomes silent on the other.
  void make_silence_symmetric() {
    for (size_t index = 0; index < faces_.size(); ++index) {
      if (get_neighbor(index).state == NeighborState::kSilent)
        set_face_state(index ^ 1, NeighborState::kSilent);
    }
  }

  [[nodiscard]] bool has_loop() const {
    return std::ranges::any_of(origin_ids_, [this](NodeId origin_id) {
      std::vector<bool> is_loop_free(nodes_.size());
      const auto leads_to_loop_free_node = [&](FaceId face_id) -> bool {
        return is_loop_free[get_remote_index(face_id)];
      };
      for (size_t step = 0; step < nodes_.size() * nodes_.size(); ++step) {
        const size_t index = step % nodes_.size();
        is_loop_free[index] =
            is_loop_free[index] || std::ranges::all_of(nodes_[index].routes->get_route(origin_id).next_hops,
                                                       leads_to_loop_free_node);
      }
      return std::ranges::count(is_loop_free, false) > 0;
    });
  }

  /// With positive costs, the Bellman equations hold at every node only for the shortest paths.
  void expect_all_shortest_paths(size_t origin_index) const {
    const NodeId origin_id = nodes_[origin_index].node_id;
    for (const GraphNode& node : nodes_) {
      Route expected;
      if (node.node_id == origin_id) expected.distance = 0;
      for (const auto& [face_id, neighbor] : node.neighbors) {
        int cost = neighbor.state == NeighborState::kQuarantined ? kQuarantineCost : 1;
        if (neighbor.role == Role::kOrigin && neighbor.node_id != origin_id) cost += kOriginTransitCost;
        const int distance = nodes_[get_remote_index(face_id)].routes->get_route(origin_id).distance + cost;
        if (neighbor.state == NeighborState::kSilent) continue;
        if (distance < expected.distance) expected = {.distance = static_cast<Distance>(distance)};
        if (distance == expected.distance) expected.next_hops.push_back(face_id);
      }
      EXPECT_EQ(node.routes->get_route(origin_id).distance, expected.distance);
      EXPECT_EQ(node.routes->get_route(origin_id).next_hops, expected.next_hops);
    }
  }

 private:
  struct GraphNode {
    NodeId node_id{};
    NeighborMap neighbors;
    std::optional<DistanceVector> routes;
  };

  struct Face {
    size_t node_index = 0;
    std::deque<RouteUpdate> incoming_updates;
  };

  [[nodiscard]] size_t get_remote_index(FaceId face_id) const {
    return faces_[static_cast<size_t>(face_id) ^ 1].node_index;
  }
  Neighbor& get_neighbor(size_t face_index) {
    return nodes_[faces_[face_index].node_index].neighbors[FaceId{face_index}];
  }

  void set_face_state(size_t face_index, NeighborState state) {
    get_neighbor(face_index).state = state;
    DistanceVector& routes = *nodes_[faces_[face_index].node_index].routes;
    routes.invalidate_routes();
    routes.update_routes({});
  }

  void restart_session(size_t face_index) {
    for (const size_t index : {face_index, face_index ^ 1}) {
      const size_t remote_index = get_remote_index(FaceId{index});
      get_neighbor(index) = {.node_id = nodes_[remote_index].node_id,
                             .role = remote_index < kOriginCount ? Role::kOrigin : Role::kRouter};
      nodes_[faces_[index].node_index].routes->remove_neighbor(FaceId{index});
      faces_[index].incoming_updates.clear();
    }
    for (const size_t index : {face_index, face_index ^ 1}) set_face_state(index, NeighborState::kUsable);
  }

  void restart_node(size_t node_index) {
    GraphNode& node = nodes_[node_index];
    node.node_id = NodeId{random_()};
    node.routes.emplace(node.neighbors, [this](FaceId face_id, const RouteMessage& message) {
      faces_[static_cast<size_t>(face_id) ^ 1].incoming_updates.push_back(std::get<RouteUpdate>(message));
    });
    if (node_index < kOriginCount) node.routes->originate_route(origin_ids_.emplace_back(node.node_id));
    for (size_t index = 0; index < faces_.size(); ++index) {
      if (faces_[index].node_index == node_index) restart_session(index);
    }
  }

  Random random_;
  std::vector<GraphNode> nodes_;
  std::vector<Face> faces_;
  std::vector<NodeId> origin_ids_;  ///< Of all runs.
};

TEST(DistanceVector, NeverLoopsAndConvergesToAllShortestPaths) {
  for (uint64_t seed = 0; seed < 1000 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    RandomGraph graph(seed);
    for (size_t step = 0; step < 1000; ++step) {
      if (step % (8 + (seed % 40)) == 0) graph.inject_fault();
      ASSERT_FALSE(graph.has_loop());
      ASSERT_FALSE(graph.deliver_message() && graph.has_loop());
    }
    graph.make_silence_symmetric();
    for (size_t message_count = 0; graph.deliver_message(); ++message_count) {
      ASSERT_FALSE(graph.has_loop());
      ASSERT_LT(message_count, 20'000U);
    }
    for (size_t index = 0; index < kOriginCount; ++index) graph.expect_all_shortest_paths(index);
  }
}

TEST(DistanceVector, FullTableEvictsOnlyUnreachableOrigins) {
  const NeighborMap neighbors{{FaceId{1}, {}}};
  DistanceVector routes(neighbors, [](FaceId, const RouteMessage&) {});
  const auto advertise_route = [&](uint64_t origin_index, Distance distance) {
    routes.apply_update(FaceId{1},
                        {.advertisements = {{.origin_id = NodeId{origin_index}, .distance = distance}}});
    routes.update_routes({});
  };
  for (uint64_t index = 1; index <= kMaxOriginCount; ++index) advertise_route(index, 1);
  EXPECT_EQ(routes.get_overflow_count(), 1U);
  advertise_route(7, kInfiniteDistance);
  advertise_route(1000, 1);
  EXPECT_TRUE(routes.is_reachable(NodeId{1000}));
  EXPECT_FALSE(routes.has_destination(NodeId{7}));
}

}  // namespace
}  // namespace rankcast
