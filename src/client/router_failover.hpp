// Opens more routers of a path that makes no progress, and keeps the best one when progress resumes.
#pragma once

#include "client/tcp_fallback.hpp"

namespace rankcast {

class RouterFailover {
 public:
  /// The arguments outlive the object.
  RouterFailover(RouterSet& routers, TcpFallback& tcp_fallback, Random& random)
      : routers_(&routers), tcp_fallback_(&tcp_fallback), random_(&random) {}

  /// Starts or continues a failover, if a candidate is left.
  void open_next_routers(TimePoint now);

  /// Starts a failover to a known router.
  void replace_router(TimePoint now, Candidate& router, Candidate& replacement);

  /// Ends the failover if a router has delivered, and returns whether it did. Trials then show whether other
  /// routers add anything. A router that has needed more than `max_response_time` had failed too.
  bool try_to_finish(TimePoint now, Duration max_response_time);

  [[nodiscard]] bool is_running() const { return is_running_; }

  /// Returns when the last router was opened.
  [[nodiscard]] TimePoint get_open_time() const { return open_time_; }

 private:
  RouterSet* routers_;
  TcpFallback* tcp_fallback_;
  Random* random_;
  TimePoint open_time_;
  bool is_running_ = true;
};

}  // namespace rankcast
