#include "testbed/report/flow_network.hpp"

#include <algorithm>

namespace rankcast::testbed {
namespace {

/// A smaller residual capacity is a rounding error.
constexpr double kMinCapacity = 1e-3;

}  // namespace

void FlowNetwork::add_arc(size_t tail_index, size_t head_index, double capacity) {
  vertices_[head_index].incoming_arcs.push_back(arcs_.size());
  arcs_.push_back({tail_index, capacity, capacity});
  vertices_[tail_index].incoming_arcs.push_back(arcs_.size());
  arcs_.push_back({head_index, 0, 0});
}

void FlowNetwork::shrink_to(Size size) {
  // Each arc's tail is the head of its reverse.
  for (; arcs_.size() > size.arc_count; arcs_.pop_back())
    vertices_[arcs_.back().tail_index].incoming_arcs.pop_back();
  vertices_.resize(size.vertex_count);
}

double FlowNetwork::compute_max_flow(std::span<const SinkArc> sink_arcs, const CutObserver& observe_cut) {
  // An augmentation never makes a vertex reachable from the sources, so one pass over the arcs is enough.
  double total_flow = 0;
  for (const SinkArc& sink_arc : sink_arcs) {
    for (double residual_capacity = sink_arc.capacity; residual_capacity > kMinCapacity;) {
      const double flow = augment_flow(sink_arc.vertex_index, residual_capacity);
      if (flow <= 0) {
        if (observe_cut) observe_cut(search_queue_);
        break;
      }
      residual_capacity -= flow;
      total_flow += flow;
    }
  }
  for (const size_t index : changed_arcs_) arcs_[index].residual_capacity = arcs_[index].capacity;
  changed_arcs_.clear();
  return total_flow;
}

double FlowNetwork::push_flow(size_t vertex_index, double limit) {
  double total_flow = 0;
  while (limit - total_flow > kMinCapacity && !vertices_[vertex_index].is_exhausted) {
    double flow = push_along_latest_path(vertex_index, limit - total_flow);
    if (flow <= 0) flow = augment_flow(vertex_index, limit - total_flow);
    if (flow <= 0) {
      for (const size_t index : search_queue_) vertices_[index].is_exhausted = true;
    }
    total_flow += flow;
  }
  return total_flow;
}

double FlowNetwork::augment_flow(size_t target_index, double limit) {
  vertices_[target_index].last_search_id = ++search_id_;
  search_queue_.assign(1, target_index);
  for (size_t position = 0; position < search_queue_.size(); ++position) {
    const size_t vertex_index = search_queue_[position];
    if (vertices_[vertex_index].is_source) {
      for (size_t index = vertex_index; index != target_index;) {
        const size_t arc_index = vertices_[index].arc_towards_target;
        index = arcs_[arc_index ^ 1U].tail_index;
        vertices_[index].arc_from_source = arc_index;
      }
      return push_along_latest_path(target_index, limit);
    }
    for (const size_t arc_index : vertices_[vertex_index].incoming_arcs) {
      const Arc& arc = arcs_[arc_index];
      Vertex& tail = vertices_[arc.tail_index];
      if (arc.residual_capacity <= kMinCapacity || tail.last_search_id == search_id_ || tail.is_exhausted)
        continue;
      tail.last_search_id = search_id_;
      tail.arc_towards_target = arc_index;
      search_queue_.push_back(arc.tail_index);
    }
  }
  return 0;
}

double FlowNetwork::push_along_latest_path(size_t target_index, double limit) {
  for (size_t index = target_index; !vertices_[index].is_source;) {
    const size_t arc_index = vertices_[index].arc_from_source;
    if (arc_index == kNoArc || arcs_[arc_index].residual_capacity <= kMinCapacity) return 0;
    limit = std::min(limit, arcs_[arc_index].residual_capacity);
    index = arcs_[arc_index].tail_index;
  }
  for (size_t index = target_index; !vertices_[index].is_source;) {
    const size_t arc_index = vertices_[index].arc_from_source;
    index = arcs_[arc_index].tail_index;
    arcs_[arc_index].residual_capacity -= limit;
    arcs_[arc_index ^ 1U].residual_capacity += limit;
    changed_arcs_.insert(changed_arcs_.end(), {arc_index, arc_index ^ 1U});
  }
  return limit;
}

}  // namespace rankcast::testbed
