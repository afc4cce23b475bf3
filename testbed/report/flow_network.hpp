// Maximum flow by shortest augmenting paths, for many queries with different sinks on one graph.
#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <vector>

namespace rankcast::testbed {

/// An arc from a vertex to the sink of one query.
struct SinkArc {
  size_t vertex_index = 0;
  double capacity = 0;
};

class FlowNetwork {
 public:
  struct Size {
    size_t vertex_count = 0;
    size_t arc_count = 0;
  };

  /// Gets the vertices on the sink's side of a saturated cut.
  using CutObserver = std::function<void(std::span<const size_t> vertex_indices)>;

  explicit FlowNetwork(size_t vertex_count) : vertices_(vertex_count) {}

  size_t add_vertex() {
    vertices_.emplace_back();
    return vertices_.size() - 1;
  }

  /// Gives the vertex an unlimited supply.
  void add_source(size_t vertex_index) { vertices_[vertex_index].is_source = true; }
  void add_arc(size_t tail_index, size_t head_index, double capacity);

  [[nodiscard]] Size get_size() const { return {vertices_.size(), arcs_.size()}; }

  /// Removes what has been added since get_size() returned `size`.
  void shrink_to(Size size);

  /// Leaves the network unchanged. The capacities of `sink_arcs` must be finite. `observe_cut` is called for
  /// each of them that the flow does not fill.
  double compute_max_flow(std::span<const SinkArc> sink_arcs, const CutObserver& observe_cut = {});

  /// Adds at most `limit` of flow into the vertex, and returns the amount. The flow stays, although later
  /// calls may reroute it. Do not mix it with the other queries.
  double push_flow(size_t vertex_index, double limit);

 private:
  static constexpr size_t kNoArc = -1;

  /// Arc i and arc i ^ 1 are each other's reverse.
  struct Arc {
    size_t tail_index = 0;
    double capacity = 0;
    double residual_capacity = 0;
  };

  struct Vertex {
    std::vector<size_t> incoming_arcs;
    bool is_source = false;
    bool is_exhausted = false;  ///< push_flow() has found that no source reaches it.
    uint64_t last_search_id = 0;
    size_t arc_towards_target = 0;
    size_t arc_from_source = kNoArc;  ///< Of the latest path through the vertex. These arcs form no cycle.
  };

  /// Sends at most `limit` along one path from a source to the vertex, and returns the amount.
  double augment_flow(size_t target_index, double limit);

  /// Follows `arc_from_source`, and returns 0 if that path is full or missing.
  double push_along_latest_path(size_t target_index, double limit);

  std::vector<Vertex> vertices_;
  std::vector<Arc> arcs_;
  std::vector<size_t> changed_arcs_;
  std::vector<size_t> search_queue_;
  uint64_t search_id_ = 0;
};

}  // namespace rankcast::testbed
