#include "library/transfer_control.hpp"

#include <utility>

namespace rankcast::client {

TransferControl::TransferControl(std::shared_ptr<FetchQueue> queue, const Options& options)
    : queue_(std::move(queue)),
      member_id_(queue_ ? queue_->add_member(options.priority) : 0),
      rate_limit_bps_(options.rate_limit_bps),
      node_rate_limit_bps_(options.rate_limit_bps) {}

void TransferControl::set_priority(int priority) const {
  if (queue_) queue_->set_priority(member_id_, priority);
}

void TransferControl::leave_queue() const {
  if (queue_) queue_->remove_member(member_id_);
}

void TransferControl::apply_settings(FetchSession& session, FetchNode& node) {
  bool must_pause = is_paused_;
  std::optional<double> rate_limit_bps = rate_limit_bps_;
  if (queue_) {
    share_budgets(node);
    const bool needs_network = !is_paused_ && !node.get_result() && !node.get_resolution().is_waiting &&
                               node.get_progress().phase <= OutputPhase::kDownloading;
    const bool is_active = queue_->update_member(member_id_, needs_network);
    must_pause |= needs_network && !is_active;
    // Any other fetch receives only records, until it has the next turn.
    const std::optional<double> queue_limit_bps = is_active ? queue_->get_rate_limit() : kMinRateLimitBps;
    if (queue_limit_bps)
      rate_limit_bps = std::min(*queue_limit_bps, rate_limit_bps.value_or(*queue_limit_bps));
  }
  if (std::exchange(node_rate_limit_bps_, rate_limit_bps) != rate_limit_bps)
    node.set_rate_limit(rate_limit_bps);
  if (std::exchange(is_session_paused_, must_pause) != must_pause) session.set_paused(must_pause);
}

void TransferControl::share_budgets(FetchNode& node) {
  if (!queue_) return;
  const std::vector<PathStatistics> paths = node.get_path_statistics();
  charged_bytes_.resize(paths.size());
  for (PathIndex index = 0; index < paths.size(); ++index) {
    const PathStatistics& path = paths[index];
    charged_bytes_[index] = queue_->add_traffic(path.label, path.charged_bytes - charged_bytes_[index]);
    if (charged_bytes_[index] > path.charged_bytes)
      node.charge_budget(index, charged_bytes_[index] - path.charged_bytes);
  }
}

}  // namespace rankcast::client
