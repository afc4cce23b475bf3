// A wall-clock time that no single wrong clock can advance. Times are microseconds since the Unix epoch.
#pragma once

#include "names/read_barrier.hpp"

namespace rankcast {

class ClockQuorum {
 public:
  explicit ClockQuorum(const StoreId& own_store_id) : own_store_id_(own_store_id) {}

  /// Call it at least once per second, or the samples expire. `read_time` is the start of the read that has
  /// brought `reports`. Reads overlap, and each origin's sample is that of the latest one that it has
  /// answered.
  void add_samples(TimePoint now, TimePoint read_time, std::span<const OriginReport> reports);

  /// Returns the latest time that a majority of the known clocks, and at least two,
  /// have reached. The `reachable_count` origins, which include this one, are known even before their first
  /// sample. The clock of an origin that has become unreachable runs on with this origin's monotonic clock.
  [[nodiscard]] std::optional<uint64_t> get_agreed_time(TimePoint now, uint64_t own_unix_time,
                                                        size_t reachable_count) const;

 private:
  struct Sample {
    uint64_t unix_time = 0;
    TimePoint arrival_time;
    TimePoint read_time = TimePoint::min();
  };

  StoreId own_store_id_;
  std::map<StoreId, Sample> samples_;
  size_t origin_count_ = 0;
  TimePoint expiry_time_ = TimePoint::min();
};

}  // namespace rankcast
