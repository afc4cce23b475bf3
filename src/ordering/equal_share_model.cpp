#include "ordering/equal_share_model.hpp"

#include <algorithm>
#include <cmath>

namespace rankcast {
namespace {

/// A step of the projection is at least this fraction of the time before it, which bounds their number.
constexpr double kMinStepFraction = 1.0 / 32;

bool is_finished(const VirtualFetch* fetch) { return fetch->remaining_bytes <= 0; }

}  // namespace

EqualShareModel::EqualShareModel(std::vector<VirtualFetch*> fetches, double capacity)
    : fetches_(std::move(fetches)), capacity_(capacity) {
  std::erase_if(fetches_, is_finished);
  std::ranges::stable_sort(fetches_, {},
                           [](const VirtualFetch* fetch) { return fetch->max_rate / fetch->share_count; });
}

double EqualShareModel::compute_fair_rate() const {
  double weight_sum = 0;
  for (const VirtualFetch* fetch : fetches_) weight_sum += fetch->weight * fetch->share_count;
  double capacity = capacity_;
  for (const VirtualFetch* fetch : fetches_) {
    if (fetch->max_rate * weight_sum >= capacity * fetch->share_count) return capacity / weight_sum;
    capacity -= fetch->max_rate * fetch->weight;
    weight_sum -= fetch->weight * fetch->share_count;
  }
  return INFINITY;
}

void EqualShareModel::advance_time(double duration_s) {
  const double fair_rate = compute_fair_rate();
  for (VirtualFetch* fetch : fetches_) {
    fetch->remaining_bytes =
        std::max(0.0, fetch->remaining_bytes - (duration_s * fetch->get_rate(fair_rate)));
  }
  std::erase_if(fetches_, is_finished);
}

void EqualShareModel::project_finish_delays() const {
  std::vector<VirtualFetch> copies;
  copies.reserve(fetches_.size());
  EqualShareModel future({}, capacity_);
  for (const VirtualFetch* fetch : fetches_) future.fetches_.push_back(&copies.emplace_back(*fetch));
  for (double elapsed_s = 0;;) {
    const double fair_rate = future.compute_fair_rate();
    double step_s = INFINITY;
    for (VirtualFetch* fetch : future.fetches_) {
      const double duration_s = fetch->remaining_bytes / fetch->get_rate(fair_rate);
      fetch->finish_delay_s = elapsed_s + duration_s;
      step_s = std::min(step_s, duration_s);
    }
    if (!std::isfinite(step_s)) break;
    step_s = std::max(step_s, kMinStepFraction * (elapsed_s + 1));
    future.advance_time(step_s);
    elapsed_s += step_s;
  }
  for (size_t index = 0; index < copies.size(); ++index)
    fetches_[index]->finish_delay_s = copies[index].finish_delay_s;
}

}  // namespace rankcast
