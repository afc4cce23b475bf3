// Max-min fair rates under linear capacity constraints, by progressive filling.
#pragma once

#include <cstddef>
#include <cstdint>
#include <limits>
#include <queue>
#include <vector>

namespace rankcast::testbed {

/// Flows and constraints are numbered from 0 in the order of their addition.
class MaxMinSolver {
 public:
  /// kAfterPrevious: the flow grows only after the previous one has stopped, and the two count as one.
  enum class Start : uint8_t { kAtOnce, kAfterPrevious };

  /// `max_rate` must be finite.
  size_t add_flow(double max_rate, Start start = Start::kAtOnce);
  size_t add_constraint(double capacity);

  /// The flow uses `weight` of the constraint's capacity per unit of its rate. `weight` must be positive.
  void add_term(size_t constraint_index, size_t flow_index, double weight);

  /// It may be called again after more additions.
  void compute_rates();

  [[nodiscard]] double get_rate(size_t flow_index) const { return flows_[flow_index].rate; }
  [[nodiscard]] bool is_saturated(size_t constraint_index) const;

 private:
  static constexpr size_t kNoTerm = -1;
  static constexpr double kNotQueued = std::numeric_limits<double>::infinity();

  struct Flow {
    double max_rate = 0;
    double rate = 0;
    double start_level = 0;  ///< While the flow grows, its rate is the level minus this.
    Start start = Start::kAtOnce;
    bool is_growing = false;
    size_t last_term_index = kNoTerm;
  };

  struct Constraint {
    double capacity = 0;
    double residual_capacity = 0;  ///< At level 0, if the growing flows are extrapolated to it.
    double free_weight = 0;        ///< Of the growing flows.
    size_t free_count = 0;
    double queued_level = kNotQueued;  ///< Of its only valid entry in `limits_`.
    bool is_full = false;
    size_t last_term_index = kNoTerm;
  };

  /// An element of two linked lists.
  struct Term {
    size_t constraint_index = 0;
    size_t flow_index = 0;
    double weight = 0;
    size_t previous_of_constraint = kNoTerm;
    size_t previous_of_flow = kNoTerm;
  };

  /// A lower bound of the level at which a flow, or a constraint, stops the filling. The indices of
  /// constraints follow those of flows.
  using Limit = std::pair<double, size_t>;

  void reset_rates();
  void handle_constraint_limit(size_t constraint_index, double level);
  void queue_constraint(size_t constraint_index);
  void add_growing_flow(size_t flow_index, double level);
  void stop_flow(size_t flow_index, double level);
  [[nodiscard]] bool has_full_constraint(const Flow& flow) const;

  std::vector<Flow> flows_;
  std::vector<Constraint> constraints_;
  std::vector<Term> terms_;
  std::priority_queue<Limit, std::vector<Limit>, std::greater<>> limits_;
  size_t growing_count_ = 0;
};

}  // namespace rankcast::testbed
