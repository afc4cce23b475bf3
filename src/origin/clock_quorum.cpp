#include "origin/clock_quorum.hpp"

namespace rankcast {
namespace {

/// A longer interval between two calls means that the monotonic clock has jumped, or the process was stopped.
constexpr Duration kMaxSamplingGap = 5s;

/// Elapsed time counts less by this fraction, which is twice the kernel's largest frequency correction.
constexpr uint64_t kDriftDivisor = 1000;

}  // namespace

void ClockQuorum::add_samples(TimePoint now, TimePoint read_time, std::span<const OriginReport> reports) {
  // A new store can be on the machine of an earlier one, whose clock must not count twice.
  const auto is_new_store = [this](const OriginReport& report) {
    return report.description.store_id != own_store_id_ && !samples_.contains(report.description.store_id);
  };
  if (now >= expiry_time_ || std::ranges::any_of(reports, is_new_store)) samples_.clear();
  expiry_time_ = now + kMaxSamplingGap;
  origin_count_ = get_origin_count(reports);
  for (const OriginReport& report : reports) {
    if (report.description.store_id == own_store_id_) continue;
    // A read repeats its earlier reports with each further one.
    Sample& sample = samples_[report.description.store_id];
    if (read_time > sample.read_time) sample = {report.status.unix_time, now, read_time};
  }
}

std::optional<uint64_t> ClockQuorum::get_agreed_time(TimePoint now, uint64_t own_unix_time,
                                                     size_t reachable_count) const {
  if (samples_.empty() || now >= expiry_time_) return std::nullopt;
  std::vector<uint64_t> times{own_unix_time};
  for (const auto& [store_id, sample] : samples_) {
    const auto elapsed_us = static_cast<uint64_t>((now - sample.arrival_time) / 1us);
    times.push_back(sample.unix_time + elapsed_us - (elapsed_us / kDriftDivisor));
  }
  const size_t required_count =
      get_majority(std::max(times.size(), std::min(reachable_count, origin_count_)));
  if (times.size() < required_count) return std::nullopt;
  std::ranges::sort(times, std::greater());
  return times[required_count - 1];
}

}  // namespace rankcast
