// Derives the pause, the rate limit and the budgets of a fetch from its caller's settings and from its queue.
// Every method but set_priority() runs on the fetch's thread.
#pragma once

#include "library/fetch_queue.hpp"
#include "library/fetch_session.hpp"

namespace rankcast::client {

class TransferControl {
 public:
  /// `queue` may be null.
  TransferControl(std::shared_ptr<FetchQueue> queue, const Options& options);
  TransferControl(const TransferControl&) = delete;
  TransferControl& operator=(const TransferControl&) = delete;
  ~TransferControl() { leave_queue(); }

  // Both need a call of apply_settings().
  void set_paused(bool is_paused) { is_paused_ = is_paused; }
  void set_rate_limit(std::optional<double> rate_limit_bps) { rate_limit_bps_ = rate_limit_bps; }

  void set_priority(int priority) const;

  /// A fetch with a queue must call it periodically.
  void apply_settings(FetchSession& session, FetchNode& node);

  /// Adds the traffic of the fetch to the budgets of its queue, and charges it with that of the others.
  void share_budgets(FetchNode& node);

  /// Lets the next fetch of the queue start.
  void leave_queue() const;

  /// Returns whether only the queue has paused the fetch.
  [[nodiscard]] bool is_queued() const { return is_session_paused_ && !is_paused_; }

 private:
  std::shared_ptr<FetchQueue> queue_;
  FetchQueue::MemberId member_id_;
  bool is_paused_ = false;
  std::optional<double> rate_limit_bps_;

  // What the session and the node have.
  bool is_session_paused_ = false;
  std::optional<double> node_rate_limit_bps_;
  std::vector<uint64_t> charged_bytes_;  ///< For each path, after the last call of share_budgets().
};

}  // namespace rankcast::client
