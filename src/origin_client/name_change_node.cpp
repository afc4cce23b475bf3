#include "origin_client/name_change_node.hpp"

namespace rankcast {
namespace {

ProposerOptions make_proposer_options(const NameChangeOptions& options) {
  ProposerOptions proposer_options = options.request.proposer_options;
  proposer_options.named_origin_count = options.origins.size();
  return proposer_options;
}

}  // namespace

NameChangeNode::NameChangeNode(NameChangeOptions options)
    : options_(std::move(options)),
      faces_(options_.faces),
      origins_(faces_, options_.origins),
      proposer_(faces_, make_proposer_options(options_)) {}

TimePoint NameChangeNode::poll(TimePoint now, DatagramSink& sink) {
  if (result_) return faces_.poll(now, sink);
  start_time_ = std::min(start_time_, now);
  const TimePoint deadline = std::min({origins_.poll(now), proposer_.poll(now)});
  result_ = decide_result(now);
  if (result_ && *result_) {
    for (const auto& [report, result] : proposer_.list_answers()) {
      if (result.outcome == VoteOutcome::kGranted)
        origins_.mark_confirmed(report.origin_id, report.description.store_id);
    }
  }
  if (result_) faces_.close_all_faces();
  return std::min(deadline, faces_.poll(now, sink));
}

std::optional<Result<RecordSet>> NameChangeNode::decide_result(TimePoint now) const {
  const NameChangeRequest& request = options_.request;
  const std::optional<Result<>>& result = proposer_.get_result();
  if (result && *result)
    return request.check_result(proposer_.get_records()).map([this] {
      return proposer_.get_resulting_records();
    });
  if (result && result->error().code != ErrorCode::kUnavailable &&
      result->error().code != ErrorCode::kUntrusted)
    return tl::unexpected(result->error());
  const bool has_timed_out = now >= std::max(start_time_, proposer_.get_progress_time()) + options_.timeout;
  if (!result && !has_timed_out && origins_.count_possible_stores() > 0) return std::nullopt;
  const Error error =
      result ? result->error() : Error{origins_.get_failure_code(), proposer_.describe_wait()};
  return make_error(error.code, "cannot {}: {}{}{}", request.description, error.message,
                    origins_.format_statuses(),
                    proposer_.has_proposed()
                        ? "\n  the command may still take effect; it is safe to run the same command again"
                        : "");
}

}  // namespace rankcast
