#include "testbed/report/max_min_solver.hpp"

#include <queue>
#include <utility>

namespace rankcast::testbed {

size_t MaxMinSolver::add_flow(double max_rate) {
  flows_.push_back({.max_rate = max_rate});
  return flows_.size() - 1;
}

size_t MaxMinSolver::add_constraint(double capacity) {
  constraints_.push_back({.capacity = capacity});
  return constraints_.size() - 1;
}

void MaxMinSolver::add_term(size_t constraint_index, size_t flow_index, double weight) {
  terms_.push_back({constraint_index, flow_index, weight,
                    std::exchange(constraints_[constraint_index].last_term_index, terms_.size()),
                    std::exchange(flows_[flow_index].last_term_index, terms_.size())});
}

void MaxMinSolver::compute_rates() {
  reset_rates();
  // Each entry is a lower bound of the rate at which a flow, or a constraint, stops the filling. The indices
  // of constraints follow those of flows.
  using Limit = std::pair<double, size_t>;
  std::vector<Limit> entries;
  entries.reserve(flows_.size() + constraints_.size());
  for (const Flow& flow : flows_) entries.emplace_back(flow.max_rate, entries.size());
  for (const Constraint& constraint : constraints_)
    entries.emplace_back(constraint.free_count == 0 ? 0 : constraint.capacity / constraint.free_weight,
                         entries.size());
  std::priority_queue limits(std::greater{}, std::move(entries));
  while (!limits.empty()) {
    const auto [rate, index] = limits.top();
    limits.pop();
    if (index < flows_.size()) {
      fix_rate(index, rate);
      continue;
    }
    const Constraint& constraint = constraints_[index - flows_.size()];
    if (constraint.free_count == 0) continue;
    if (const double fair_rate = constraint.residual_capacity / constraint.free_weight; fair_rate > rate) {
      limits.emplace(fair_rate, index);
      continue;
    }
    for (size_t term = constraint.last_term_index; term != kNoTerm;
         term = terms_[term].previous_of_constraint)
      fix_rate(terms_[term].flow_index, rate);
  }
}

bool MaxMinSolver::is_saturated(size_t constraint_index) const {
  constexpr double kRelativeTolerance = 1e-9;
  const Constraint& constraint = constraints_[constraint_index];
  return constraint.residual_capacity <= kRelativeTolerance * constraint.capacity;
}

void MaxMinSolver::reset_rates() {
  for (Flow& flow : flows_) flow.is_fixed = false;
  for (Constraint& constraint : constraints_) {
    constraint = {.capacity = constraint.capacity,
                  .residual_capacity = constraint.capacity,
                  .last_term_index = constraint.last_term_index};
  }
  for (const Term& term : terms_) {
    constraints_[term.constraint_index].free_weight += term.weight;
    ++constraints_[term.constraint_index].free_count;
  }
}

void MaxMinSolver::fix_rate(size_t flow_index, double rate) {
  Flow& flow = flows_[flow_index];
  if (std::exchange(flow.is_fixed, true)) return;
  flow.rate = rate;
  for (size_t index = flow.last_term_index; index != kNoTerm; index = terms_[index].previous_of_flow) {
    const Term& term = terms_[index];
    Constraint& constraint = constraints_[term.constraint_index];
    constraint.residual_capacity -= term.weight * rate;
    constraint.free_weight -= term.weight;
    --constraint.free_count;
  }
}

}  // namespace rankcast::testbed
