#include "ordering/shown_rates.hpp"

#include <utility>

namespace rankcast {
namespace {

/// The goodput of a shorter time varies too much with the console's reports and a policer's bucket.
constexpr size_t kShownSampleCount = kSamplesPerPeriod / 2;

/// Consoles that only the port limits differ by less than this factor, after the start of their service.
constexpr double kMaxShareRatio = 1.5;
constexpr size_t kSettlingSampleCount = 3 * kSamplesPerPeriod / 2;

/// A limit shows only beside faster consoles. It expires without them, because it may have been transient.
constexpr size_t kMaxLimitSampleCount = 30 * kSamplesPerPeriod;

/// A stall must not make the announced finish infinite.
constexpr double kMinLimitFraction = 0.01;

/// A declared rate is below that of its line by less than this factor.
constexpr double kLineRateTolerance = 1.25;

/// Returns the mean goodput, weighted by itself. Slow consoles hardly lower it.
double measure_share(std::span<Console* const> consoles) {
  double sum = 1;
  double square_sum = 0;
  for (const Console* console : consoles) {
    sum += console->mean_goodput;
    square_sum += console->mean_goodput * console->mean_goodput;
  }
  return square_sum / sum;
}

/// `expected_rate` is what the console would receive if only the port and its declared links limited it.
void update_shown_rate(double expected_rate, Console& console) {
  ShownRate& shown = console.shown;
  shown.goodputs.add_sample(console.goodput, 0);
  const double goodput = shown.goodputs.get_mean(kShownSampleCount);
  shown.rate = std::max(shown.rate, goodput);
  shown.shortfall_count = kMaxShareRatio * goodput < expected_rate ? shown.shortfall_count + 1 : 0;
  // A share that has fallen to the limit does not refute it.
  const bool is_refuted =
      shown.shortfall_count == 0 && shown.goodputs.get_mean() > kMaxShareRatio * shown.limit;
  if (shown.shortfall_count >= kSettlingSampleCount) {
    shown.rate = shown.limit = console.mean_goodput;
    shown.limit_sample_count = 0;
  } else if (is_refuted || ++shown.limit_sample_count > kMaxLimitSampleCount) {
    shown.limit = INFINITY;
  }
}

/// The limit applies only to the part of the fetch that crosses this port.
void apply_limit_to_model(Console& console) {
  if (console.shown.limit >= console.demand_rate) return;
  double& rate = console.fetch.max_rate;
  const double missing_rate =
      (console.fetch.weight * rate) - std::max(console.shown.limit, console.mean_goodput);
  rate = std::clamp(rate - missing_rate, kMinLimitFraction * rate, rate);
}

void divide_line(std::span<Console* const> siblings, double capacity) {
  double goodput = 0;
  for (const Console* console : siblings)
    goodput += console->mean_goodput / static_cast<double>(console->face_count);
  for (Console* console : siblings) {
    // An address that receives more than one line is a carrier's NAT. A line as fast as the port is the port.
    const double line_rate = console->max_face_rate;
    console->shown.has_private_line |= goodput > kLineRateTolerance * line_rate;
    if (console->shown.has_private_line || kLineRateTolerance * line_rate > capacity) continue;
    const double rate = to_byte_rate(console->demand.console_rate_bps) - line_rate +
                        (line_rate / static_cast<double>(siblings.size()));
    console->fetch.max_rate = std::min(console->fetch.max_rate, std::max(rate, 1.0));
  }
}

}  // namespace

void update_shown_rates(std::span<Console* const> consoles, const std::optional<OrderedPort>& port) {
  const double share = std::min(measure_share(consoles), port ? port->served_share : INFINITY);
  for (Console* console : consoles) {
    const double served_fraction = console->is_served() ? console->rate_fraction : 0;
    const double rate_fraction = port ? served_fraction : 1;
    update_shown_rate(std::min(rate_fraction * console->demand_rate, share), *console);
    apply_limit_to_model(*console);
    ShownRate& shown = console->shown;
    shown.unlimited_count = port && rate_fraction == 1 ? shown.unlimited_count + 1 : 0;
    shown.is_maximum =
        port && (shown.is_maximum || (port->has_room && shown.unlimited_count >= kShownSampleCount));
  }
}

void divide_shared_lines(std::vector<Console*> consoles, double capacity) {
  std::ranges::sort(consoles, {}, &Console::address);
  for (auto begin = consoles.begin(); begin != consoles.end();) {
    const auto end = std::find_if(
        begin, consoles.end(), [&](const Console* console) { return console->address != (*begin)->address; });
    divide_line({std::exchange(begin, end), end}, capacity);
  }
}

}  // namespace rankcast
