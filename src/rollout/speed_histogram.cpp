#include "rollout/speed_histogram.hpp"

#include <cmath>

namespace rankcast {
namespace {

/// Slower fetches are in bucket 0, and count as stopped.
constexpr double kMinBucketRateBps = 10e3;
constexpr double kBucketsPerDoubling = 4;

/// It ends at 168 Gbit/s, and also has all faster fetches.
constexpr uint8_t kLastBucketIndex = 96;

double get_upper_bound(double bucket_index) {
  return kMinBucketRateBps * std::exp2(bucket_index / kBucketsPerDoubling);
}

}  // namespace

void SpeedHistogram::add_sample(double rate_bps) {
  const double index = kBucketsPerDoubling * std::log2(std::max(1.0, rate_bps / kMinBucketRateBps));
  ++counts_[static_cast<uint8_t>(std::min<double>(std::ceil(index), kLastBucketIndex))];
}

void SpeedHistogram::add_histogram(const SpeedHistogram& other) {
  for (const auto& [index, count] : other.counts_) counts_[index] += count;
}

uint64_t SpeedHistogram::get_sample_count() const {
  uint64_t total_count = 0;
  for (const auto& [index, count] : counts_) total_count += count;
  return total_count;
}

std::optional<double> SpeedHistogram::find_quantile(double fraction) const {
  double remaining_count = fraction * static_cast<double>(get_sample_count());
  for (const auto& [index, count] : counts_) {
    remaining_count -= static_cast<double>(count);
    if (remaining_count <= 0) return index == 0 ? 0 : std::round(get_upper_bound(index - 0.5));
  }
  return std::nullopt;
}

std::map<double, uint64_t> SpeedHistogram::list_buckets() const {
  std::map<double, uint64_t> buckets;
  for (const auto& [index, count] : counts_) buckets[std::round(get_upper_bound(index))] = count;
  return buckets;
}

void SpeedHistogram::write_fields(ByteWriter& writer) const {
  writer.write_varint(counts_.size());
  for (const auto& [index, count] : counts_) {
    writer.write_varint(index);
    writer.write_varint(std::min<uint64_t>(count, UINT32_MAX));
  }
}

SpeedHistogram SpeedHistogram::read_fields(ByteReader& reader) {
  SpeedHistogram histogram;
  for (size_t count = reader.read_varint(kLastBucketIndex + 1); count > 0; --count) {
    const auto index = reader.read_varint<uint8_t>(kLastBucketIndex);
    histogram.counts_[index] = reader.read_varint(UINT32_MAX);
  }
  return histogram;
}

}  // namespace rankcast
