// Sends timestamps on the probe connections of a router's clients. Such a connection carries nothing else, so
// its packets rarely wait for a retransmission, and never for slices in the kernel. It has no face.
#pragma once

#include <map>

#include "base/node.hpp"
#include "congestion/probe_clock.hpp"

namespace rankcast {

class DelayProbeSender {
 public:
  /// Returns false if there are too many, or if it has this one already.
  bool add_connection(const NetworkPath& path);
  void remove_connection(ConnectionId connection_id) { paths_.erase(connection_id); }

  [[nodiscard]] TimePoint get_deadline() const { return paths_.empty() ? kNoDeadline : send_time_; }
  void send_probes(TimePoint now, ProbeClock& clock, DatagramSink& sink);

 private:
  std::map<ConnectionId, NetworkPath> paths_;
  TimePoint send_time_;
};

}  // namespace rankcast
