// Max-min fair rates under linear capacity constraints, by progressive filling.
#pragma once

#include <cstddef>
#include <vector>

namespace rankcast::testbed {

/// Flows and constraints are numbered from 0 in the order of their addition.
class MaxMinSolver {
 public:
  /// `max_rate` must be finite.
  size_t add_flow(double max_rate);
  size_t add_constraint(double capacity);

  /// The flow uses `weight` of the constraint's capacity per unit of its rate. `weight` must be positive.
  void add_term(size_t constraint_index, size_t flow_index, double weight);

  /// It may be called again after more additions.
  void compute_rates();

  [[nodiscard]] double get_rate(size_t flow_index) const { return flows_[flow_index].rate; }
  [[nodiscard]] bool is_saturated(size_t constraint_index) const;

 private:
  static constexpr size_t kNoTerm = -1;

  struct Flow {
    double max_rate = 0;
    double rate = 0;
    bool is_fixed = false;
    size_t last_term_index = kNoTerm;
  };

  struct Constraint {
    double capacity = 0;
    double residual_capacity = 0;  ///< After the fixed flows.
    double free_weight = 0;        ///< Of the other flows.
    size_t free_count = 0;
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

  void reset_rates();
  void fix_rate(size_t flow_index, double rate);

  std::vector<Flow> flows_;
  std::vector<Constraint> constraints_;
  std::vector<Term> terms_;
};

}  // namespace rankcast::testbed
