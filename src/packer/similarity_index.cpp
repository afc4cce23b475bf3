#include "packer/similarity_index.hpp"

#include <map>

#include "packer/work_pool.hpp"
#include "tree/chunk.hpp"

namespace rankcast {
namespace {

constexpr uint64_t kBlockBytes = 32768;
constexpr uint64_t kMinSamplingIntervalBytes = 64;
constexpr uint64_t kMaxFeatureCount = 6'000'000;

/// A feature of more blocks, such as padding, says nothing about them.
constexpr size_t kMaxBlocksPerFeature = 16;

/// Similar data often continues into the adjacent blocks without a sampled feature.
constexpr double kNeighborWeight = 0.1;

}  // namespace

Result<SimilarityIndex> SimilarityIndex::build(const StreamReader& read_stream,
                                               std::span<const ByteRange> ranges, size_t thread_count) {
  SimilarityIndex index;
  index.sampling_interval_bytes_ =
      std::max(kMinSamplingIntervalBytes, sum_range_sizes(ranges) / kMaxFeatureCount);
  for (const ByteRange& range : ranges) {
    std::ranges::copy(split_range(range, kBlockBytes), std::back_inserter(index.blocks_));
  }
  std::vector<std::vector<uint64_t>> block_hashes(index.blocks_.size());
  RANKCAST_RETURN_IF_ERROR(run_in_parallel(thread_count, index.blocks_.size(), [&](size_t block_index) {
    Bytes bytes(index.blocks_[block_index].size_bytes);
    return read_stream(index.blocks_[block_index].offset, bytes).map([&] {
      block_hashes[block_index] = index.sample_hashes(bytes);
    });
  }));
  for (uint32_t block_index = 0; block_index < block_hashes.size(); ++block_index) {
    for (const uint64_t hash : block_hashes[block_index]) index.features_.push_back({hash, block_index});
  }
  std::ranges::sort(index.features_);
  return index;
}

std::vector<uint64_t> SimilarityIndex::sample_hashes(ByteSpan bytes) const {
  const uint64_t max_hash = std::numeric_limits<uint64_t>::max() / sampling_interval_bytes_;
  std::vector<uint64_t> hashes;
  uint64_t hash = 0;
  for (const uint8_t byte : bytes) {
    hash = (hash << 3) + kGearTable[byte];
    if (hash <= max_hash) hashes.push_back(hash);
  }
  std::ranges::sort(hashes);
  return {hashes.begin(), std::ranges::unique(hashes).begin()};
}

std::vector<ByteRange> SimilarityIndex::select_ranges(ByteSpan target, uint64_t max_size_bytes) const {
  std::map<size_t, double> scores;
  for (const uint64_t hash : sample_hashes(target)) {
    const auto matches = std::ranges::equal_range(features_, hash, {}, &Feature::hash);
    if (matches.size() > kMaxBlocksPerFeature) continue;
    for (const Feature& feature : matches) {
      const double score = 1 / static_cast<double>(matches.size());
      scores[feature.block_index] += score;
      for (const uint32_t neighbor : {feature.block_index - 1, feature.block_index + 1}) {
        if (neighbor < blocks_.size()) scores[neighbor] += kNeighborWeight * score;
      }
    }
  }
  std::vector<std::pair<double, size_t>> ranking;
  ranking.reserve(scores.size());
  for (const auto& [block_index, score] : scores) {
    ranking.emplace_back(-score / static_cast<double>(blocks_[block_index].size_bytes), block_index);
  }
  std::ranges::sort(ranking);
  std::vector<size_t> selection;
  for (uint64_t size_bytes = 0; size_bytes < max_size_bytes && selection.size() < ranking.size();) {
    selection.push_back(ranking[selection.size()].second);
    size_bytes += blocks_[selection.back()].size_bytes;
  }
  std::ranges::sort(selection);
  std::vector<ByteRange> ranges;
  for (const size_t block_index : selection) append_range(ranges, blocks_[block_index]);
  return ranges;
}

}  // namespace rankcast
