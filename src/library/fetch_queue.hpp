// The state that the fetches of a Queue share (journal/fetch-queue.md). It is thread-safe.
#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <string>

namespace rankcast::client {

class FetchQueue {
 public:
  /// Ascending in the order of add_member().
  using MemberId = uint64_t;

  /// The member needs the network until it states otherwise.
  MemberId add_member(int priority);
  void remove_member(MemberId member_id);

  /// It has no effect on a removed member.
  void set_priority(MemberId member_id, int priority);

  /// Returns whether the member is the active one, which alone may download. It becomes that only after the
  /// previous one has received false, so each member must call this periodically.
  bool update_member(MemberId member_id, bool needs_network);

  void set_rate_limit(std::optional<double> rate_limit_bps);
  [[nodiscard]] std::optional<double> get_rate_limit() const;

  /// Adds to the traffic of the paths with `label`, and returns their total.
  uint64_t add_traffic(const std::string& label, uint64_t size_bytes);

 private:
  struct Member {
    int priority = 0;
    bool needs_network = true;
  };

  mutable std::mutex mutex_;
  std::map<MemberId, Member> members_;
  MemberId next_member_id_ = 0;
  std::optional<MemberId> active_member_id_;
  std::optional<double> rate_limit_bps_;
  std::map<std::string, uint64_t> traffic_bytes_;
};

}  // namespace rankcast::client
