#include "packer/pack_plan.hpp"

#include <map>

#include "packer/compaction.hpp"

namespace rankcast {
namespace {

/// Under embargo, a first installation preloads at most this fraction of its base's data, and one frame,
/// without using it.
constexpr double kMaxUnusedPreloadFraction = 0.1;

struct ChunkLocation {
  uint32_t frame_index = 0;
  uint32_t frame_offset = 0;
};

using ChunkLocations = std::vector<std::optional<ChunkLocation>>;

/// Returns the files of `base` at whose paths `source` has no file.
std::vector<const TreeEntry*> list_deleted_files(const SourceTree& source, const BaseVersion& base) {
  std::vector<const TreeEntry*> entries;
  for (const TreeEntry& entry : base.index.files.get_entries()) {
    const std::optional<size_t> index = source.files.find_entry(entry.get_path());
    if (is_file_type(entry.type) && !(index && is_file_type(source.files.get_entries()[*index].type)))
      entries.push_back(&entry);
  }
  return entries;
}

/// Returns, for each frame of `base`, whether its stream reads all bytes of the frame, and none of those is
/// in `deleted_ranges`, which are sorted.
std::vector<bool> find_clean_frames(const BaseVersion& base, std::span<const ByteRange> deleted_ranges) {
  std::vector<Extent> extents = base.layout.extents;
  std::ranges::sort(extents, {}, &Extent::frame_offset);
  std::vector<uint64_t> used_prefix_bytes(base.layout.frames.size());
  std::vector<bool> is_clean(base.layout.frames.size(), true);
  for (const Extent& extent : extents) {
    uint64_t& prefix_bytes = used_prefix_bytes[extent.frame_index];
    if (extent.frame_offset > prefix_bytes || !find_overlaps(deleted_ranges, extent.range).empty())
      is_clean[extent.frame_index] = false;
    prefix_bytes = std::max(prefix_bytes, extent.frame_offset + extent.range.size_bytes);
  }
  for (size_t index = 0; index < is_clean.size(); ++index) {
    if (used_prefix_bytes[index] < base.layout.frames[index].decoded_bytes) is_clean[index] = false;
  }
  return is_clean;
}

/// Returns, for each frame of `base`, whether its generations can hold bytes of a file that `source` has
/// deleted. The new version refers to none of them, so an unpublish of the earlier versions erases that file
/// entirely. Any byte that `base` does not read can belong to an earlier revision of the file.
std::vector<bool> find_excluded_frames(const SourceTree& source, const BaseVersion& base) {
  const std::vector<PackFrame>& frames = base.layout.frames;
  std::vector<bool> is_excluded(frames.size());
  const std::vector<const TreeEntry*> deleted_files = list_deleted_files(source, base);
  if (deleted_files.empty()) return is_excluded;
  std::vector<ByteRange> deleted_ranges;
  for (const TreeEntry* entry : deleted_files) {
    if (entry->range.size_bytes == 0) continue;
    for (const Chunk& chunk : base.chunks.find_chunks(entry->range)) {
      if (!source.chunks.find_chunk(chunk.hash)) append_range(deleted_ranges, chunk.range);
    }
  }
  const std::vector<bool> is_clean = find_clean_frames(base, deleted_ranges);
  std::map<std::pair<uint32_t, GenerationIndex>, uint64_t> clean_bytes;
  const auto visit_generations = [](const PackFrame& frame, const auto& visit) {
    const GenerationRange range = get_generation_range(frame.range);
    for (GenerationIndex index = range.begin; index < range.end; ++index)
      visit(std::pair(frame.pack_index, index),
            ByteRange{uint64_t{index} * kGenerationBytes, kGenerationBytes});
  };
  for (size_t index = 0; index < frames.size(); ++index) {
    if (!is_clean[index]) continue;
    visit_generations(frames[index], [&](const auto& key, ByteRange generation) {
      clean_bytes[key] += intersect_ranges(generation, frames[index].range).size_bytes;
    });
  }
  for (size_t index = 0; index < frames.size(); ++index) {
    visit_generations(frames[index], [&](const auto& key, ByteRange /*generation*/) {
      if (clean_bytes[key] < kGenerationBytes) is_excluded[index] = true;
    });
  }
  return is_excluded;
}

/// Returns where `base` holds the first occurrence of each chunk, and which of its frames are kept.
std::pair<ChunkLocations, std::vector<bool>> locate_base_chunks(const SourceTree& source,
                                                                const BaseVersion& base) {
  const ChunkTable& chunks = source.chunks;
  ChunkLocations locations(chunks.get_chunks().size());
  std::vector<uint64_t> live_bytes(base.layout.frames.size());
  for (const Extent& extent : base.layout.extents) {
    for (const Chunk& chunk : base.chunks.find_chunks(extent.range)) {
      const Extent part = extent.get_part(chunk.range);
      const std::optional<size_t> index = chunks.find_chunk(chunk.hash);
      if (!index || locations[*index] || part.range != chunk.range) continue;
      locations[*index] = {part.frame_index, part.frame_offset};
      live_bytes[part.frame_index] += chunk.range.size_bytes;
    }
  }
  const std::vector<bool> is_excluded = find_excluded_frames(source, base);
  for (size_t index = 0; index < live_bytes.size(); ++index) {
    if (is_excluded[index]) live_bytes[index] = 0;
  }
  return {std::move(locations), select_kept_frames(base.layout, live_bytes)};
}

class PlanBuilder {
 public:
  /// Returns the index in the new layout.
  uint32_t add_base_pack(const PackLayout& base, uint32_t pack_index) {
    const auto [entry, is_new] = pack_indexes_.try_emplace(pack_index, layout_.packs.size());
    if (is_new) layout_.packs.push_back(base.packs[pack_index]);
    return entry->second;
  }

  ChunkLocation add_base_chunk(const PackLayout& base, ChunkLocation location) {
    const auto [frame_entry, is_new_frame] =
        frame_indexes_.try_emplace(location.frame_index, layout_.frames.size());
    if (is_new_frame) {
      PackFrame& frame = layout_.frames.emplace_back(base.frames[location.frame_index]);
      frame.pack_index = add_base_pack(base, frame.pack_index);
    }
    return {frame_entry->second, location.frame_offset};
  }

  ChunkLocation add_packed_chunk(const Chunk& chunk, std::optional<uint32_t> previous_pack_index) {
    std::vector<PackFrame>& frames = layout_.frames;
    std::vector<NewFrame>& group = frame_groups_[previous_pack_index];
    if (group.empty() || frames[group.back().frame_index].decoded_bytes >= kPackFrameBytes) {
      group.push_back({frames.size()});
      frames.emplace_back();
    }
    NewFrame& frame = group.back();
    frame.chunks.push_back(&chunk);
    const ChunkLocation location{static_cast<uint32_t>(frame.frame_index),
                                 frames[frame.frame_index].decoded_bytes};
    frames[frame.frame_index].decoded_bytes += chunk.range.size_bytes;
    return location;
  }

  void add_extent(ByteRange range, ChunkLocation location) {
    std::vector<Extent>& extents = layout_.extents;
    if (!extents.empty() && extents.back().frame_index == location.frame_index &&
        extents.back().frame_offset + extents.back().range.size_bytes == location.frame_offset) {
      extents.back().range.size_bytes += range.size_bytes;
    } else {
      extents.push_back({range, location.frame_index, location.frame_offset});
    }
  }

  PackPlan take_plan() {
    PackPlan plan{std::move(layout_)};
    plan.referenced_ranges = list_frame_ranges(plan.layout);
    plan.referenced_ranges.erase(plan.referenced_ranges.begin());
    for (auto& [pack_index, group] : frame_groups_)
      std::ranges::move(group, std::back_inserter(plan.new_frames));
    return plan;
  }

 private:
  PackLayout layout_{.packs = {Pack()}};

  /// Chunks of different ages get different frames, because a client with an older version has some of them.
  std::map<std::optional<uint32_t>, std::vector<NewFrame>> frame_groups_;

  // From the indexes of the base to the new ones.
  std::map<uint32_t, uint32_t> frame_indexes_;
  std::map<uint32_t, uint32_t> pack_indexes_;
};

enum class FrameReuse : uint8_t { kReference, kRepack };

PackPlan assign_chunks(const SourceTree& source, const BaseVersion* base, FrameReuse reuse,
                       PlanBuilder builder) {
  const ChunkTable& chunks = source.chunks;
  ChunkLocations locations(chunks.get_chunks().size());
  std::vector<bool> is_kept;
  if (base != nullptr) std::tie(locations, is_kept) = locate_base_chunks(source, *base);
  for (size_t index = 0; index < locations.size(); ++index) {
    const Chunk& chunk = chunks.get_chunks()[index];
    std::optional<ChunkLocation>& location = locations[index];
    if (const size_t first_index = *chunks.find_chunk(chunk.hash); first_index != index) {
      location = locations[first_index];
    } else if (!location) {
      location = builder.add_packed_chunk(chunk, std::nullopt);
    } else if (reuse == FrameReuse::kReference && is_kept[location->frame_index]) {
      location = builder.add_base_chunk(base->layout, *location);
    } else {
      location = builder.add_packed_chunk(chunk, base->layout.frames[location->frame_index].pack_index);
    }
    builder.add_extent(chunk.range, *location);
  }
  return builder.take_plan();
}

/// Returns the ranges of each pack of `base` that anyone can know it to use.
std::vector<std::vector<ByteRange>> list_visible_ranges(const BaseVersion& base) {
  std::vector<std::vector<ByteRange>> ranges = list_frame_ranges(base.layout);
  if (base.get_manifest().is_embargoed()) std::ranges::copy(base.plan.referenced_ranges, ranges.begin() + 1);
  return ranges;
}

double count_referenced_bytes(const ReferencedRanges& ranges) {
  uint64_t size_bytes = 0;
  for (const std::vector<ByteRange>& content_ranges : ranges) size_bytes += sum_range_sizes(content_ranges);
  return static_cast<double>(size_bytes);
}

/// Returns no value if the version uses too little of `base`.
std::optional<PackPlan> reference_whole_base(const SourceTree& source, const BaseVersion& base) {
  PlanBuilder builder;
  ReferencedRanges listed_ranges;
  std::vector<std::vector<ByteRange>> ranges = list_visible_ranges(base);
  for (uint32_t pack_index = 0; pack_index < ranges.size(); ++pack_index) {
    if (ranges[pack_index].empty()) continue;
    builder.add_base_pack(base.layout, pack_index);
    listed_ranges.push_back(std::move(ranges[pack_index]));
  }
  PackPlan plan = assign_chunks(source, &base, FrameReuse::kReference, std::move(builder));
  const double used_bytes = count_referenced_bytes(plan.referenced_ranges);
  if (used_bytes == 0 || listed_ranges.size() > kMaxReferencedContentCount ||
      used_bytes + kPackFrameBytes <
          (1 - kMaxUnusedPreloadFraction) * count_referenced_bytes(listed_ranges)) {
    return std::nullopt;
  }
  plan.referenced_ranges = std::move(listed_ranges);
  return plan;
}

}  // namespace

PackPlan plan_pack(const SourceTree& source, const BaseVersion* base) {
  return assign_chunks(source, base, FrameReuse::kReference, {});
}

PackPlan plan_embargoed_pack(const SourceTree& source, std::span<const BaseVersion> bases) {
  for (const BaseVersion& base : bases) {
    // The aliases must not keep a deleted file after the unpublish of the base.
    if (base.has_other_paths(source.files)) break;
    if (base.is_confidential(source.files)) continue;
    if (std::optional<PackPlan> plan = reference_whole_base(source, base)) return std::move(*plan);
    break;
  }
  return assign_chunks(source, bases.empty() ? nullptr : &bases.front(), FrameReuse::kRepack, {});
}

}  // namespace rankcast
