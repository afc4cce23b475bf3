// The next event time of each host or hop.
#pragma once

#include <queue>
#include <utility>

#include "base/time.hpp"

namespace rankcast::testbed {

template <class Id>
class WakeQueue {
 public:
  /// Identifiers are below `count`.
  void set_id_count(size_t count) { wake_times_.resize(count, kNoDeadline); }

  /// Returns whether push_entry() must follow. Threads may call it concurrently for different identifiers.
  bool update_wake_time(Id id, TimePoint time) {
    return std::exchange(get_wake_time(id), time) != time && time != kNoDeadline;
  }
  void push_entry(Id id) { entries_.emplace(get_wake_time(id), id); }

  void schedule_wake(Id id, TimePoint time) {
    if (update_wake_time(id, time)) push_entry(id);
  }

  TimePoint find_next_wake_time() {
    while (!entries_.empty() && entries_.top().first != get_wake_time(entries_.top().second)) entries_.pop();
    return entries_.empty() ? kNoDeadline : entries_.top().first;
  }

  /// Replaces `due_ids` by the identifiers that wake before `end_time`, and unschedules them.
  void take_due_ids(TimePoint end_time, std::vector<Id>& due_ids) {
    due_ids.clear();
    while (find_next_wake_time() < end_time) {
      due_ids.push_back(entries_.top().second);
      get_wake_time(due_ids.back()) = kNoDeadline;
    }
  }

 private:
  using Entry = std::pair<TimePoint, Id>;

  TimePoint& get_wake_time(Id id) { return wake_times_[static_cast<size_t>(id)]; }

  std::vector<TimePoint> wake_times_;  ///< An entry with another time is stale.
  std::priority_queue<Entry, std::vector<Entry>, std::greater<>> entries_;
};

}  // namespace rankcast::testbed
