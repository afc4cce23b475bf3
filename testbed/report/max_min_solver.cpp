#include "testbed/report/max_min_solver.hpp"

#include <algorithm>
#include <utility>

namespace rankcast::testbed {

size_t MaxMinSolver::add_flow(double max_rate, Start start) {
  flows_.push_back({.max_rate = max_rate, .start = start});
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
  while (growing_count_ > 0) {
    const auto [level, index] = limits_.top();
    limits_.pop();
    if (index < flows_.size()) {
      stop_flow(index, level);
    } else {
      handle_constraint_limit(index - flows_.size(), level);
    }
  }
}

bool MaxMinSolver::is_saturated(size_t constraint_index) const {
  constexpr double kRelativeTolerance = 1e-9;
  const Constraint& constraint = constraints_[constraint_index];
  return constraint.residual_capacity <= kRelativeTolerance * constraint.capacity;
}

void MaxMinSolver::reset_rates() {
  for (Constraint& constraint : constraints_) {
    constraint = {.capacity = constraint.capacity,
                  .residual_capacity = constraint.capacity,
                  .last_term_index = constraint.last_term_index};
  }
  std::vector<Limit> limits;
  limits.reserve(flows_.size() + constraints_.size());
  for (size_t index = 0; index < flows_.size(); ++index) {
    flows_[index].rate = 0;
    if (flows_[index].start == Start::kAfterPrevious) continue;
    add_growing_flow(index, 0);
    limits.emplace_back(flows_[index].max_rate, index);
  }
  limits_ = decltype(limits_)({}, std::move(limits));
  for (size_t index = 0; index < constraints_.size(); ++index) queue_constraint(index);
}

void MaxMinSolver::handle_constraint_limit(size_t constraint_index, double level) {
  Constraint& constraint = constraints_[constraint_index];
  if (level != constraint.queued_level) return;
  constraint.queued_level = kNotQueued;
  if (constraint.free_count == 0) return;
  if (constraint.residual_capacity / constraint.free_weight > level) {
    queue_constraint(constraint_index);
    return;
  }
  constraint.is_full = true;
  for (size_t term = constraint.last_term_index; term != kNoTerm; term = terms_[term].previous_of_constraint)
    stop_flow(terms_[term].flow_index, level);
}

void MaxMinSolver::queue_constraint(size_t constraint_index) {
  Constraint& constraint = constraints_[constraint_index];
  if (constraint.free_count == 0) return;
  const double level = constraint.residual_capacity / constraint.free_weight;
  if (level >= constraint.queued_level) return;
  constraint.queued_level = level;
  limits_.emplace(level, flows_.size() + constraint_index);
}

void MaxMinSolver::add_growing_flow(size_t flow_index, double level) {
  Flow& flow = flows_[flow_index];
  flow.is_growing = true;
  flow.start_level = level;
  ++growing_count_;
  for (size_t index = flow.last_term_index; index != kNoTerm; index = terms_[index].previous_of_flow) {
    Constraint& constraint = constraints_[terms_[index].constraint_index];
    constraint.residual_capacity += terms_[index].weight * level;
    constraint.free_weight += terms_[index].weight;
    ++constraint.free_count;
  }
}

void MaxMinSolver::stop_flow(size_t flow_index, double level) {
  Flow& flow = flows_[flow_index];
  if (!std::exchange(flow.is_growing, false)) return;
  --growing_count_;
  flow.rate = std::max(level - flow.start_level, 0.0);
  for (size_t index = flow.last_term_index; index != kNoTerm; index = terms_[index].previous_of_flow) {
    Constraint& constraint = constraints_[terms_[index].constraint_index];
    constraint.residual_capacity -= terms_[index].weight * level;
    constraint.free_weight -= terms_[index].weight;
    --constraint.free_count;
  }
  for (++flow_index; flow_index < flows_.size() && flows_[flow_index].start == Start::kAfterPrevious;
       ++flow_index) {
    const Flow& next_flow = flows_[flow_index];
    if (has_full_constraint(next_flow)) continue;
    add_growing_flow(flow_index, level);
    limits_.emplace(level + next_flow.max_rate, flow_index);
    for (size_t index = next_flow.last_term_index; index != kNoTerm; index = terms_[index].previous_of_flow)
      queue_constraint(terms_[index].constraint_index);
    return;
  }
}

bool MaxMinSolver::has_full_constraint(const Flow& flow) const {
  for (size_t index = flow.last_term_index; index != kNoTerm; index = terms_[index].previous_of_flow) {
    if (constraints_[terms_[index].constraint_index].is_full) return true;
  }
  return false;
}

}  // namespace rankcast::testbed
