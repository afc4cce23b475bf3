// The alternative to the product's controller in journal/shared-bottlenecks.md: proportional-integral control
// of the logarithm of the rate towards one price for delay and loss. It uses drains and the pooled loss, but
// neither the arrival rate, the link rate nor the fair rate.
#pragma once

#include <deque>
#include <utility>

#include "congestion/drain_meter.hpp"
#include "congestion/loss_estimator.hpp"

namespace rankcast {

class PriceController final : public CongestionController {
 public:
  explicit PriceController(Duration rtt) {
    model_.base_rtt_s = to_seconds(rtt);
    model_.rate_pps = 10 / (model_.base_rtt_s + kLoopMarginSeconds);
    allowance_.pacing_rate_pps = model_.rate_pps;
  }

  bool handle_data(TimePoint now, const DataArrival& arrival) override {
    const auto sample = sampler_.add_arrival(now, arrival, allowance_, model_.get_feedback_interval_s());
    if (!sample) return false;
    loss_.add_sample(*sample, model_);
    update_base_delay(*sample);
    if (sample->phase != DrainPhase::kNormal) return false;
    update_rate(*sample);
    return std::abs((model_.rate_pps / allowance_.pacing_rate_pps) - 1) > 0.02;
  }

  void handle_summary(const CongestionSummary& summary) override { model_.summary = summary; }
  void handle_rtt_sample(TimePoint /*now*/, Duration rtt) override {
    model_.base_rtt_s = std::min(model_.base_rtt_s, to_seconds(rtt));
  }
  void handle_outage_end(TimePoint /*now*/) override { sampler_.ignore_next_gap(); }

  SendAllowance update_allowance(TimePoint /*now*/) override {
    const double rate_pps = model_.rate_pps;
    const double drain_s = to_seconds(kDrainMeasureEnd);
    const double price_s = std::clamp(price_s_, get_target_s() / 2, 4 * get_target_s());
    const double depth = std::clamp(1.7 * price_s / drain_s, 0.04, kMaxDrainDepth);
    const Duration refill = from_seconds(std::clamp(model_.queue_delay_s, 0.0, depth * drain_s));
    allowance_ = {rate_pps,
                  static_cast<uint32_t>(32 + (rate_pps * (model_.base_rtt_s + 1))),
                  static_cast<uint32_t>(std::clamp(rate_pps / 1000, 1.0, 24.0)),
                  from_seconds(model_.get_feedback_interval_s()),
                  {{.depth = depth, .refill = refill}, loss_.get_excess_loss()}};
    return allowance_;
  }

  [[nodiscard]] double get_delivery_rate_pps() const override {
    return model_.rate_pps * (1 - get_loss_rate());
  }
  [[nodiscard]] bool is_in_startup() const override { return is_in_startup_; }
  [[nodiscard]] double get_loss_rate() const override { return loss_.get_loss_rate(); }

 private:
  static constexpr double kLoopMarginSeconds = 0.045;

  [[nodiscard]] double get_target_s() const { return 0.006 * std::sqrt(1000 / model_.rate_pps); }

  void update_base_delay(const PathSample& sample) {
    if (const auto drain = drain_meter_.add_sample(sample, {}))
      drain_delays_s_.push_back(drain->mean_delay_s);
    if (drain_delays_s_.size() > 20) drain_delays_s_.pop_front();
    base_delay_s_ = drain_delays_s_.empty() ? std::min(base_delay_s_, sample.mean_delay_s)
                                            : std::max(std::ranges::min(drain_delays_s_),
                                                       drain_delays_s_.back() - (0.4 * get_target_s()));
  }

  void update_rate(const PathSample& sample) {
    model_.queue_delay_s = std::max(0.0, sample.mean_delay_s - base_delay_s_);
    price_s_ = model_.queue_delay_s + (0.33 * loss_.get_congestion_loss(model_));
    const double error_s = get_target_s() - price_s_;
    const double loop_delay_s = model_.base_rtt_s + model_.queue_delay_s + kLoopMarginSeconds +
                                std::max(sample.active_duration_s, model_.get_feedback_interval_s());
    const double loop_count = sample.active_duration_s / loop_delay_s;
    const bool has_same_sign = (error_s > 0) == std::exchange(is_below_target_, error_s > 0);
    boost_ = has_same_sign ? std::min(boost_ * std::exp2(loop_count / 3.5), 24.0) : 1;
    if (!has_same_sign && !is_below_target_)
      model_.rate_pps *= std::exp(-0.8 * std::max(0.0, std::exchange(mean_step_, 0)));
    is_in_startup_ = is_in_startup_ && is_below_target_;
    double step = is_in_startup_ ? 0.55 : std::clamp(0.3 * boost_ * error_s / loop_delay_s, -0.2, 0.1);
    if (model_.rate_pps > 4 * sample.get_sustained_rate_pps()) step = std::min(step, 0.0);
    mean_step_ = std::lerp(mean_step_, step, loop_count);
    const double delay_change_s = sample.mean_delay_s - previous_delay_s_.value_or(sample.mean_delay_s);
    previous_delay_s_ = sample.mean_delay_s;
    model_.rate_pps = std::clamp(
        model_.rate_pps * std::exp((step * loop_count) - (1.2 * delay_change_s / loop_delay_s)), 2.0, 1e7);
  }

  PathSampler sampler_;
  DrainMeter drain_meter_;
  LossEstimator loss_;
  PathModel model_;
  SendAllowance allowance_;
  std::deque<double> drain_delays_s_;
  std::optional<double> previous_delay_s_;
  double base_delay_s_ = INFINITY;
  double price_s_ = 0;
  double boost_ = 1;
  double mean_step_ = 0;
  bool is_below_target_ = true;
  bool is_in_startup_ = true;
};

}  // namespace rankcast
