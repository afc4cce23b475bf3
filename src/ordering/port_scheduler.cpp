#include "ordering/port_scheduler.hpp"

#include <climits>
#include <utility>

#include "ordering/service_order.hpp"
#include "ordering/shown_rates.hpp"

namespace rankcast {
namespace {

/// The model outlasts a new measurement of the capacity, so that the waiting consoles keep their claims.
constexpr Duration kModelLifetime = 30s;

/// A start far above its limit would flood a link that other consoles share.
constexpr double kMaxStartLimitRatio = 1.25;

constexpr double kMaxBacklogBytes = 1e18;

/// An update takes up to 1 us per report.
constexpr size_t kMinBackgroundReportCount = 2000;

}  // namespace

std::vector<FaceGrant> PortScheduler::exchange_reports(TimePoint now, size_t worker_index,
                                                       std::vector<FaceReport> reports) {
  // All workers call at the same time, and would wait for each other's grants under one exclusive lock.
  std::shared_lock grant_lock(mutex_);
  std::vector<FaceGrant> grants = get_grants(reports);
  grant_lock.unlock();
  const std::scoped_lock lock(mutex_);
  reports_.at(worker_index).swap(reports);
  if (std::ranges::all_of(reports_, &std::vector<FaceReport>::empty)) {
    table_ = {};
    admission_ = {};
    stall_filter_ = {};
    status_ = {};
    publish_status();
    return {};
  }
  stall_filter_.record_report_time(now);
  report_rounds_[worker_index] = get_sample_round(now);
  if (is_updating_ || !is_update_due(get_sample_round(now))) return grants;
  if (needs_background_update()) {
    start_background_update(now);
    return grants;
  }
  update_schedule(now);
  return get_grants(reports_[worker_index]);
}

std::vector<FaceGrant> PortScheduler::get_grants(std::span<const FaceReport> reports) const {
  std::vector<FaceGrant> grants;
  grants.reserve(reports.size());
  for (const FaceReport& report : reports) grants.push_back(get_grant(report));
  return grants;
}

PortStatus PortScheduler::get_status() const {
  const std::scoped_lock lock(status_mutex_);
  return published_status_;
}

void PortScheduler::publish_status() {
  const std::scoped_lock lock(status_mutex_);
  published_status_ = status_;
}

bool PortScheduler::needs_background_update() const {
  size_t report_count = 0;
  for (const std::vector<FaceReport>& reports : reports_) report_count += reports.size();
  return run_in_background_ && report_count >= kMinBackgroundReportCount;
}

// The last worker of the round then gets the grants of the previous schedule, as all others do.
void PortScheduler::start_background_update(TimePoint now) {
  is_updating_ = true;
  run_in_background_([this, now] {
    const std::scoped_lock lock(mutex_);
    update_schedule(now);
    is_updating_ = false;
  });
}

FaceGrant PortScheduler::get_grant(const FaceReport& report) const {
  if (policy_ == ServicePolicy::kEqual) return {};
  FaceGrant grant{.is_ordered = status_.is_full};
  const Console* console = table_.find_console(report);
  if (status_.is_full && console != nullptr) grant.status = console->status;
  // The limit outlasts the waits, because the last consoles have yet to make up for theirs.
  if (status_.is_full && grant.status.state != ServiceState::kServed &&
      (report.demand || !deadlines_.bypasses_port(report.equal_goodput)))
    grant.rate_limit = deadlines_.get_fair_rate();
  if (!report.demand) return grant;
  const ServiceDemand& demand = *report.demand;
  const double free_rate = to_byte_rate(demand.free_rate_bps);
  if (grant.status.state == ServiceState::kServed && console->rate_fraction < 1 && free_rate > 0)
    grant.rate_limit = console->rate_fraction * std::min(free_rate, admission_.get_capacity());
  const double face_fraction =
      static_cast<double>(demand.face_rate_bps + 1) / static_cast<double>(demand.console_rate_bps + 1);
  const double share = status_.is_full ? served_share_ : face_fraction * deadlines_.get_fair_rate();
  const double limit = console != nullptr ? kMaxStartLimitRatio * console->shown.limit : INFINITY;
  grant.status.start_rate_bps = static_cast<uint64_t>(
      CHAR_BIT * std::min({free_rate, share, limit, grant.rate_limit, admission_.get_capacity()}));
  return grant;
}

// The last worker of a round updates the schedule, so no other one waits for the mutex.
bool PortScheduler::is_update_due(int64_t round) const {
  const int64_t elapsed_rounds = round - get_sample_round(update_time_);
  for (size_t index = 0; index < reports_.size(); ++index) {
    if (!reports_[index].empty() && report_rounds_[index] < round) return elapsed_rounds > 1;
  }
  return elapsed_rounds > 0;
}

void PortScheduler::update_schedule(TimePoint now) {
  const double interval_s =
      to_seconds(std::min(now - std::exchange(update_time_, now), 2 * kPortSampleInterval));
  const PortSample sample = table_.update_consoles(reports_, interval_s, admission_.get_capacity());
  measure_consoles();
  const bool was_full = admission_.is_port_full();
  admission_.add_sample(now, stall_filter_.filter_sample(now, sample));
  const double availability = stall_filter_.get_availability();
  status_ = {
      .is_full = admission_.is_port_full(),
      .rate_bps = CHAR_BIT * availability * admission_.get_capacity(),
      .is_rate_confirmed = admission_.is_rate_confirmed(),
      .send_bps = CHAR_BIT * availability * admission_.get_goodput(),
      .demand_bps = CHAR_BIT * sample.backlogged_rate,
      .link_bps = CHAR_BIT * sample.link_rate,
      .backlog_bytes = static_cast<uint64_t>(std::min(sample.declared_backlog_bytes, kMaxBacklogBytes)),
      .trusted_backlog_bytes = static_cast<uint64_t>(std::min(sample.backlog_bytes, kMaxBacklogBytes)),
      .console_count = sample.console_count};
  if (status_.is_full) model_end_time_ = now + kModelLifetime;
  if (now < model_end_time_ && admission_.get_capacity() > 0) {
    deadlines_.update_deadlines(now, availability * interval_s, admission_.get_capacity(), table_);
  } else {
    DeadlineTracker::reset_model(table_);
  }
  if (status_.is_full && !was_full) deadlines_.record_equal_rates(now, table_);
  if (status_.is_full) order_consoles(now);
  publish_status();
}

void PortScheduler::measure_consoles() {
  std::vector<Console*> consoles = table_.list_connected_consoles();
  update_shown_rates(
      consoles, status_.is_full && policy_ == ServicePolicy::kOrdered
                    ? std::optional<OrderedPort>(
                          {served_share_, admission_.has_room() && stall_filter_.get_availability() == 1})
                    : std::nullopt);
  divide_shared_lines(std::move(consoles), admission_.get_capacity());
}

void PortScheduler::order_consoles(TimePoint now) {
  status_.fair_rate_bps = std::min(status_.rate_bps, CHAR_BIT * deadlines_.get_fair_rate());
  if (policy_ == ServicePolicy::kEqual) return;
  served_share_ = admit_consoles(
      now, {admission_.get_capacity(), admission_.get_admitted_rate(), deadlines_.get_fair_rate()}, table_);
  for (const auto& [fetch_id, console] : table_.get_consoles()) {
    status_.served_count += console.status.state == ServiceState::kServed ? 1 : 0;
    status_.waiting_count += console.status.state == ServiceState::kWaiting ? 1 : 0;
  }
}

}  // namespace rankcast
