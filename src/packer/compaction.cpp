#include "packer/compaction.hpp"

#include <numeric>

namespace rankcast {
namespace {

constexpr double kMaxWasteFraction = 0.015;

/// A small version may waste this much in any case: the end of one generation, and a few dead chunks.
constexpr double kMinWasteLimitBytes = 1.5 * kGenerationBytes;

/// Bounds the price of uploading one byte again, in wasted bytes per fresh install.
constexpr double kMaxRepackPrice = 1;
constexpr int kPriceSearchStepCount = 16;

struct LiveFrame {
  size_t index = 0;
  ByteRange range;
  double live_bytes = 0;  ///< Stored bytes.
};

struct LivePack {
  uint64_t size_bytes = 0;
  double live_bytes = 0;
  std::vector<LiveFrame> frames;  ///< Sorted by offset.
};

struct FrameSelection {
  std::vector<bool> is_kept;
  double wasted_bytes = 0;
};

/// Minimizes the wasted bytes plus `repack_price` times the repacked bytes. A run of kept frames also wastes
/// the rest of its first and its last generation, so the choices for adjacent frames depend on each other.
void select_pack_frames(const LivePack& pack, double repack_price, FrameSelection& selection) {
  const auto get_generation_end = [&](const LiveFrame& frame) {
    return std::min(pack.size_bytes,
                    (frame.range.get_end() + kGenerationBytes - 1) / kGenerationBytes * kGenerationBytes);
  };
  const auto get_waste = [&](size_t position, bool is_previous_kept) {
    const LiveFrame& frame = pack.frames[position];
    const uint64_t offset = std::max(frame.range.offset / kGenerationBytes * kGenerationBytes,
                                     is_previous_kept ? get_generation_end(pack.frames[position - 1]) : 0);
    return static_cast<double>(get_generation_end(frame) - offset) - frame.live_bytes;
  };
  // For each frame, and whether it is kept: whether the best selection up to it keeps the previous frame.
  std::vector<std::array<bool, 2>> keeps_previous(pack.frames.size());
  double dropped_cost = 0;
  double kept_cost = 0;
  for (size_t position = 0; position < pack.frames.size(); ++position) {
    const double starting_cost = dropped_cost + get_waste(position, false);
    const double continuing_cost = position == 0 ? starting_cost : kept_cost + get_waste(position, true);
    keeps_previous[position] = {kept_cost < dropped_cost, continuing_cost < starting_cost};
    dropped_cost = std::min(dropped_cost, kept_cost) + (repack_price * pack.frames[position].live_bytes);
    kept_cost = std::min(starting_cost, continuing_cost);
  }
  bool is_kept = kept_cost < dropped_cost;
  for (size_t position = pack.frames.size(); position-- > 0;) {
    const bool is_previous_kept = keeps_previous[position][is_kept ? 1 : 0];
    selection.is_kept[pack.frames[position].index] = is_kept;
    if (is_kept) selection.wasted_bytes += get_waste(position, is_previous_kept);
    is_kept = is_previous_kept;
  }
}

/// Returns the packs with the most live bytes, at most as many as a footer can list.
std::vector<LivePack> list_live_packs(const PackLayout& layout, std::span<const uint64_t> live_bytes) {
  std::vector<LivePack> packs(layout.packs.size());
  for (size_t index = 0; index < layout.frames.size(); ++index) {
    if (live_bytes[index] == 0) continue;
    const PackFrame& frame = layout.frames[index];
    LivePack& pack = packs[frame.pack_index];
    pack.size_bytes = layout.packs[frame.pack_index].content->size_bytes;
    pack.frames.push_back(
        {index, frame.range,
         static_cast<double>(live_bytes[index] * frame.range.size_bytes) / frame.decoded_bytes});
    pack.live_bytes += pack.frames.back().live_bytes;
  }
  std::ranges::stable_sort(packs, std::greater(), &LivePack::live_bytes);
  packs.resize(std::min(packs.size(), kMaxReferencedContentCount));
  for (LivePack& pack : packs) {
    std::ranges::sort(pack.frames, {}, [](const LiveFrame& frame) { return frame.range.offset; });
  }
  return packs;
}

}  // namespace

std::vector<bool> select_kept_frames(const PackLayout& layout, std::span<const uint64_t> live_bytes) {
  const std::vector<LivePack> packs = list_live_packs(layout, live_bytes);
  const double total_bytes =
      std::transform_reduce(packs.begin(), packs.end(), 0.0, std::plus(), std::mem_fn(&LivePack::live_bytes));
  const double waste_limit = std::max(kMinWasteLimitBytes, kMaxWasteFraction * total_bytes);
  std::vector<bool> is_kept(layout.frames.size());
  double low_price = 0;
  double high_price = kMaxRepackPrice;
  for (int step = 0; step < kPriceSearchStepCount; ++step) {
    const double price = std::midpoint(low_price, high_price);
    FrameSelection selection{.is_kept = std::vector<bool>(layout.frames.size())};
    for (const LivePack& pack : packs) select_pack_frames(pack, price, selection);
    if (selection.wasted_bytes > waste_limit) {
      high_price = price;
    } else {
      low_price = price;
      is_kept = std::move(selection.is_kept);
    }
  }
  return is_kept;
}

}  // namespace rankcast
