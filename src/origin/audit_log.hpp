// Logs who has changed which name. docs/monitoring.md has the format.
#pragma once

#include <deque>

#include "control_plane/routing_agent.hpp"

namespace rankcast {

/// Logs a record that is new to this origin, with the key that has signed it.
void log_stored_change(const NameRecord& record);

/// Records carry no identity, so only the origins to which a publisher connects can tell who has used the
/// key.
std::string describe_request(const FaceInfo& publisher, const NameRecord& record);

class CommitAuditLog {
 public:
  /// Returns a function that calls `send_result`, and that logs the first grant of the commit.
  VoteResultSender log_when_granted(const FaceInfo& publisher, const NameRecord& record,
                                    VoteResultSender send_result);

 private:
  std::deque<std::string> recent_lines_;
};

}  // namespace rankcast
