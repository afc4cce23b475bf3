// A distribution of download rates, in logarithmic buckets that routers can add up.
#pragma once

#include <map>

#include "base/serialization.hpp"

namespace rankcast {

class SpeedHistogram {
 public:
  void add_sample(double rate_bps);
  void add_histogram(const SpeedHistogram& other);
  [[nodiscard]] uint64_t get_sample_count() const;

  /// Returns the rate below which `fraction` of the samples are, within 9%, or nullopt without samples.
  [[nodiscard]] std::optional<double> find_quantile(double fraction) const;

  /// Returns the number of samples in each bucket that has any, by the bucket's upper bound.
  [[nodiscard]] std::map<double, uint64_t> list_buckets() const;

  void write_fields(ByteWriter& writer) const;
  static SpeedHistogram read_fields(ByteReader& reader);
  bool operator==(const SpeedHistogram&) const = default;

 private:
  std::map<uint8_t, uint64_t> counts_;  ///< By bucket index.
};

/// The fetches of one content. The sample counts are their numbers.
struct FetchSpeeds {
  SpeedHistogram active;     ///< Over the last report interval.
  SpeedHistogram completed;  ///< Over the whole fetch.

  void add_speeds(const FetchSpeeds& other) {
    active.add_histogram(other.active);
    completed.add_histogram(other.completed);
  }
  bool operator==(const FetchSpeeds&) const = default;
};

}  // namespace rankcast
