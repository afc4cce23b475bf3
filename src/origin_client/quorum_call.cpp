#include "origin_client/quorum_call.hpp"

namespace rankcast {
namespace {

/// An origin that is catching up refuses at first, and usually grants within a few round trips.
constexpr Duration kRefusalRetryInterval = 50ms;

}  // namespace

TimePoint QuorumCall::send_requests(TimePoint now, std::span<const NodeId> origin_ids, size_t quorum_size) {
  std::erase_if(targets_, [&](const auto& item) { return std::ranges::count(origin_ids, item.first) == 0; });
  const auto grants = targets_ | std::views::values | std::views::transform(&Target::grant_query_id);
  const auto grant_count =
      static_cast<size_t>(std::ranges::count_if(grants, [](auto grant) { return grant.has_value(); }));
  if (grant_count >= quorum_size && std::ranges::count(grants, std::optional(query_id_)) > 0) ++query_id_;

  TimePoint deadline = kNoDeadline;
  for (const NodeId origin_id : origin_ids) {
    Target& target = targets_[origin_id];
    if (target.grant_query_id && target.answered_query_id == query_id_) continue;
    const Duration interval =
        target.answer && !target.grant_query_id ? kRefusalRetryInterval : kQueryRetryInterval;
    if (target.sent_query_id != query_id_ || now >= target.send_time + interval) {
      query_.origin_id = origin_id;
      query_.query_id = query_id_;
      routing_->send_query(query_);
      target.sent_query_id = query_id_;
      target.send_time = now;
    }
    deadline = std::min(deadline, target.send_time + interval);
  }
  return deadline;
}

void QuorumCall::handle_answer(const CatalogAnswer& answer) {
  const auto found = targets_.find(answer.query.origin_id);
  const uint64_t query_id = answer.query.query_id;
  if (found == targets_.end() || query_id < first_query_id_ || query_id > query_id_) return;
  Target& target = found->second;
  target.answered_query_id = std::max(target.answered_query_id, query_id);
  if (target.grant_query_id) return;
  target.answer = {{answer.query.origin_id, answer.description, answer.status}, *answer.vote_result};
  if (answer.vote_result->outcome == VoteOutcome::kGranted) target.grant_query_id = query_id_;
}

bool QuorumCall::has_quorum(size_t quorum_size) const {
  for (uint64_t query_id = query_id_; query_id > first_query_id_; --query_id) {
    std::set<StoreId> store_ids;
    for (const auto& [origin_id, target] : targets_) {
      if (target.grant_query_id && *target.grant_query_id < query_id && query_id <= target.answered_query_id)
        store_ids.insert(target.answer->report.description.store_id);
    }
    if (store_ids.size() >= quorum_size) return true;
  }
  return false;
}

bool QuorumCall::have_all_answered() const {
  return std::ranges::all_of(targets_, [](const auto& item) { return item.second.answer.has_value(); });
}

std::vector<QuorumCall::Answer> QuorumCall::list_answers() const {
  std::vector<Answer> answers;
  for (const auto& [origin_id, target] : targets_) {
    if (target.answer) answers.push_back(*target.answer);
  }
  return answers;
}

std::vector<OriginReport> QuorumCall::list_reports() const {
  std::vector<OriginReport> reports;
  for (const Answer& answer : list_answers()) add_report(reports, answer.report);
  return reports;
}

}  // namespace rankcast
