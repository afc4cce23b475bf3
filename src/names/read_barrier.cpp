#include "names/read_barrier.hpp"

namespace rankcast {
namespace {

/// Bounds the load that one router puts on each origin to 50 queries per second, whatever its clients do.
constexpr Duration kSharedRoundInterval = 20ms;

/// After a pause, this many intervals may be used at once.
constexpr Duration kMaxBurstCredit = 8 * kSharedRoundInterval;

/// An origin whose route is still up, but that does not answer, delays a read by at most this long.
constexpr Duration kRoundTimeout = 3s;

}  // namespace

void add_report(std::vector<OriginReport>& reports, const OriginReport& report) {
  const auto get_store_id = [](const OriginReport& other) { return other.description.store_id; };
  if (std::ranges::count(reports, get_store_id(report), get_store_id) == 0) reports.push_back(report);
}

size_t get_origin_count(std::span<const OriginReport> reports) {
  size_t origin_count = reports.size();
  for (const OriginReport& report : reports)
    origin_count = std::max<size_t>(origin_count, report.status.origin_count);
  return origin_count;
}

std::optional<uint64_t> get_median_time(std::span<const OriginReport> reports) {
  std::vector<uint64_t> times;
  for (const OriginReport& report : reports) {
    if (report.status.unix_time > 0) times.push_back(report.status.unix_time);
  }
  std::ranges::sort(times);
  return times.empty() ? std::nullopt : std::optional(times[times.size() / 2]);
}

bool has_read_quorum(std::span<const OriginReport> reports) {
  const auto current_count = std::ranges::count(
      reports, VoterState::kCurrent, [](const OriginReport& report) { return report.status.state; });
  return std::cmp_greater_equal(current_count, get_read_quorum(get_origin_count(reports)));
}

bool is_record_replicated(const Catalog& catalog, std::string_view name,
                          std::span<const OriginReport> reports) {
  if (catalog.get_records(name).get_sequence_number() == 0) return true;
  size_t copy_count = 0;
  for (const auto& [origin_id, description, status] : reports) {
    const std::optional<uint64_t> version = catalog.find_record_version(origin_id, name);
    if (!version || status.state != VoterState::kCurrent) continue;
    if (*version <= status.replicated_version) return true;
    ++copy_count;
  }
  return copy_count >= get_majority(get_origin_count(reports));
}

void ReadBarrier::start_read(TimePoint now, const std::string& name, Handler handler) {
  const auto [unsent, is_new] = unsent_query_ids_.try_emplace(name, last_query_id_ + 1);
  if (is_new) {
    const TimePoint send_time = name.empty() ? std::max(now, next_shared_round_time_) : now;
    if (name.empty())
      next_shared_round_time_ =
          std::max(next_shared_round_time_, now - kMaxBurstCredit) + kSharedRoundInterval;
    rounds_[++last_query_id_] = {.name = name, .send_time = send_time};
  }
  rounds_.at(unsent->second).handlers.push_back(std::move(handler));
}

void ReadBarrier::handle_answer(const CatalogAnswer& answer) {
  const auto round = rounds_.find(answer.query.query_id);
  if (round == rounds_.end()) return;
  const auto pending = round->second.pending_origins.find(answer.query.origin_id);
  if (pending != round->second.pending_origins.end() && !pending->second) pending->second = answer;
}

std::vector<OriginReport> ReadBarrier::list_log_reports(uint16_t origin_count) const {
  std::vector<OriginReport> reports;
  for (const NodeId origin_id : catalog_->list_logs()) {
    const LogState& log = *catalog_->find_log(origin_id);
    if (routes_->is_reachable(origin_id) && log.checkpoint.is_origin_current)
      add_report(reports,
                 {origin_id, log.description, {.state = VoterState::kCurrent, .origin_count = origin_count}});
  }
  return reports;
}

TimePoint ReadBarrier::poll(TimePoint now) {
  TimePoint deadline = kNoDeadline;
  // A round that a handler starts has a higher query ID, so this loop reaches it.
  for (auto iterator = rounds_.begin(); iterator != rounds_.end();) {
    auto& [query_id, round] = *iterator;
    if (advance_round(now, query_id, round)) {
      iterator = rounds_.erase(iterator);
    } else {
      deadline = std::min({deadline, round.send_time, round.end_time});
      ++iterator;
    }
  }
  return deadline;
}

bool ReadBarrier::advance_round(TimePoint now, uint64_t query_id, Round& round) {
  if (now >= round.send_time) send_queries(now, query_id, round);
  if (round.end_time == kNoDeadline) return false;
  const size_t report_count = round.reports.size();
  collect_reports(round);
  const bool is_last = round.pending_origins.empty() || now >= round.end_time;
  if (is_last || round.reports.size() > report_count)
    std::erase_if(round.handlers,
                  [&](const Handler& handler) { return handler(now, round.reports, is_last); });
  return is_last || round.handlers.empty();
}

void ReadBarrier::send_queries(TimePoint now, uint64_t query_id, Round& round) {
  if (round.end_time == kNoDeadline) {
    round.end_time = now + kRoundTimeout;
    unsent_query_ids_.erase(round.name);
    for (const NodeId origin_id : routes_->list_remote_origins()) round.pending_origins[origin_id];
    if (auto answer = queries_->make_local_answer({}))
      round.pending_origins[answer->query.origin_id] = answer;
  }
  round.send_time = now + kQueryRetryInterval;
  for (const auto& [origin_id, answer] : round.pending_origins) {
    if (!answer) queries_->send_query({.origin_id = origin_id, .query_id = query_id, .key = round.name});
  }
}

void ReadBarrier::collect_reports(Round& round) const {
  std::erase_if(round.pending_origins, [&](const auto& item) {
    const auto& [origin_id, answer] = item;
    const LogState* log = catalog_->find_log(origin_id);
    if (!answer || log == nullptr || (round.name.empty() && log->checkpoint.version < answer->log_version)) {
      return !routes_->is_reachable(origin_id);
    }
    add_report(round.reports, {origin_id, answer->description, answer->status});
    return true;
  });
}

}  // namespace rankcast
