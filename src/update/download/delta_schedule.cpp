#include "update/download/delta_schedule.hpp"

#include <set>

#include "tree/pack_layout.hpp"

namespace rankcast {
namespace {

/// Fetching a missing piece from the packs costs about this many times its size, because it spans two frames.
constexpr uint64_t kPackCostFactor = 2;

PieceId get_piece_id(const FileTable& files, PieceIndex index) {
  return {files.get_piece_hashes()[index], static_cast<uint32_t>(files.get_piece_range(index).size_bytes)};
}

std::optional<PieceId> find_table_piece(const FileTable& files, std::string_view path,
                                        uint32_t piece_number) {
  const std::optional<size_t> entry_index = files.find_entry(path);
  if (!entry_index) return std::nullopt;
  const TreeEntry& entry = files.get_entries()[*entry_index];
  if (piece_number >= count_pieces(entry.range.size_bytes)) return std::nullopt;
  return get_piece_id(files, entry.first_piece_index + piece_number);
}

void describe_sources(ScheduledSegment& segment) {
  std::vector<ShortHash> hashes;
  hashes.reserve(segment.sources.size());
  for (const PieceId& source : segment.sources) {
    hashes.push_back(source.hash);
    segment.source_offsets.push_back(segment.source_offsets.back() + source.size_bytes);
  }
  segment.source_hash = combine_hashes(hashes);
}

class DeltaScheduler {
 public:
  explicit DeltaScheduler(const PieceInventory& inventory) : inventory_(inventory) {}

  /// Adds a round with those of `segments` whose sources are available.
  void add_round(const DeltaInput& input, std::span<const DeltaSegment* const> segments) {
    std::vector<ScheduledSegment> round;
    std::set<ShortHash> round_hashes;
    for (const DeltaSegment* segment : segments) {
      ScheduledSegment scheduled{{input.pack, segment->frame}};
      uint64_t new_bytes = 0;
      for (const PieceIndex index : segment->target_pieces) {
        const PieceId& target = scheduled.targets.emplace_back(get_piece_id(input.index->files, index));
        scheduled.target_uses.push_back(round_hashes.contains(target.hash) ? PieceUse::kNone
                                                                           : find_use(target.hash));
        if (scheduled.target_uses.back() != PieceUse::kNone) new_bytes += target.size_bytes;
      }
      const bool is_too_large =
          !input.is_intermediate &&
          segment->frame.size_bytes > kPackCostFactor * std::max(new_bytes, kPackFrameBytes);
      if (new_bytes == 0 || is_too_large || !find_sources(input, *segment, scheduled.sources)) continue;
      describe_sources(scheduled);
      for (const PieceId& target : scheduled.targets) round_hashes.insert(target.hash);
      round.push_back(std::move(scheduled));
    }
    produced_hashes_.merge(round_hashes);
    schedule_.rounds.push_back(std::move(round));
  }

  DeltaSchedule take_schedule() {
    remove_unused_segments();
    for (PieceIndex index = 0; index < inventory_.files->get_piece_count(); ++index) {
      if (inventory_.staged->is_missing(index) && !is_supplied(inventory_.files->get_piece_hashes()[index]))
        append_range(schedule_.open_ranges, inventory_.files->get_piece_range(index));
    }
    return std::move(schedule_);
  }

 private:
  [[nodiscard]] bool is_supplied(const ShortHash& hash) const {
    return produced_hashes_.contains(hash) || inventory_.local->find_hash(hash) != nullptr;
  }

  [[nodiscard]] PieceUse find_use(const ShortHash& hash) const {
    if (is_supplied(hash)) return PieceUse::kNone;
    const std::span<const PieceIndex> pieces = inventory_.staged->find_pieces(hash);
    if (pieces.empty()) return PieceUse::kSpool;
    return std::ranges::any_of(pieces, std::bind_front(&StagedPieces::is_missing, inventory_.staged))
               ? PieceUse::kStage
               : PieceUse::kNone;
  }

  /// Returns whether all sources are available.
  bool find_sources(const DeltaInput& input, const DeltaSegment& segment,
                    std::vector<PieceId>& sources) const {
    std::vector<ShortHash> hashes;
    for (const auto& [path_index, piece_number] : segment.source_pieces) {
      const std::string path = input.index->get_path_entry(path_index).get_path();
      const std::optional<PieceId> source = input.base_files != nullptr
                                                ? find_table_piece(*input.base_files, path, piece_number)
                                                : inventory_.local->find_piece(path, piece_number);
      if (!source) return false;
      sources.push_back(*source);
      hashes.push_back(source->hash);
    }
    for (const PieceIndex index : segment.new_source_pieces)
      sources.push_back(get_piece_id(input.index->files, index));
    return combine_hashes(hashes) == segment.source_hash &&
           std::ranges::all_of(
               sources, [this](const PieceId& source) { return find_use(source.hash) == PieceUse::kNone; });
  }

  /// An intermediate piece is needed only if a needed segment reads it.
  void remove_unused_segments() {
    std::set<ShortHash> source_hashes;
    for (size_t round_index = schedule_.rounds.size(); round_index-- > 0;) {
      std::vector<ScheduledSegment>& round = schedule_.rounds[round_index];
      for (ScheduledSegment& segment : round) {
        for (size_t index = 0; index < segment.targets.size(); ++index) {
          if (segment.target_uses[index] == PieceUse::kSpool &&
              !source_hashes.contains(segment.targets[index].hash))
            segment.target_uses[index] = PieceUse::kNone;
        }
      }
      std::erase_if(round, [](const ScheduledSegment& segment) {
        return std::ranges::count(segment.target_uses, PieceUse::kNone) == std::ssize(segment.targets);
      });
      for (const ScheduledSegment& segment : round) {
        for (const PieceId& source : segment.sources) source_hashes.insert(source.hash);
      }
    }
    std::erase_if(schedule_.rounds, std::ranges::empty);
  }

  PieceInventory inventory_;
  DeltaSchedule schedule_;
  std::set<ShortHash> produced_hashes_;
};

}  // namespace

DeltaSchedule schedule_deltas(const PieceInventory& inventory, std::span<const DeltaInput> inputs,
                              const std::function<bool(const FrameRequest&)>& accepts_frame) {
  DeltaScheduler scheduler(inventory);
  for (const DeltaInput& input : inputs) {
    std::array<std::vector<const DeltaSegment*>, 2> rounds;
    for (const DeltaSegment& segment : input.index->delta_segments) {
      if (intersect_ranges(segment.frame, input.range).size_bytes > 0 &&
          accepts_frame({input.pack, segment.frame}))
        rounds[segment.new_source_pieces.empty() ? 0 : 1].push_back(&segment);
    }
    for (const std::vector<const DeltaSegment*>& segments : rounds) scheduler.add_round(input, segments);
  }
  return scheduler.take_schedule();
}

}  // namespace rankcast
