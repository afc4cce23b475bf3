#include "update/download/piece_reuse.hpp"

namespace rankcast {

PieceReuse::PieceReuse(DiskTasks& tasks, RemoteTree& remote, const LocalTree& local, StagedPieces& staged,
                       const std::filesystem::path& spool_path, const DiskTasks::Completion& completion)
    : fetcher_(&remote.get_fetcher()),
      planner_(tasks, remote, local, staged),
      spool_(local.get_file_system(), spool_path, local.get_root_path()),
      context_{&remote.get_index().files, &planner_.get_local_pieces(), &staged, &spool_} {
  planner_.plan_deltas([this, &tasks, completion] {
    download_bytes_ = planner_.estimate_download_bytes();
    const DiskTasks::Completion finish_part = join_completions(2, completion);
    read_ranges(tasks, list_copied_pieces(), std::bind_front(&LocalPieces::open_file, context_.local),
                std::bind_front(&PieceReuse::copy_pieces, this), finish_part);
    uses_spool_ = !list_spooled_pieces(planner_.get_schedule()).empty();
    uses_spool_ ? adopt_spool(tasks, finish_part) : apply_round(0, finish_part);
  });
}

void PieceReuse::adopt_spool(DiskTasks& tasks, const DiskTasks::Completion& completion) {
  const auto is_complete = std::make_shared<bool>();
  const auto adopt_pieces = [this, is_complete] {
    *is_complete = spool_.adopt_pieces(planner_.get_schedule());
    return Result<>();
  };
  tasks.run_task(DiskQueue::kScanAndCommit, adopt_pieces, [=, this, &tasks](TimePoint /*now*/) {
    *is_complete ? apply_round(0, completion) : adopt_spool(tasks, completion);
  });
}

std::vector<LocalRange> PieceReuse::list_copied_pieces() const {
  const FileTable& files = *context_.files;
  std::vector<LocalRange> pieces;
  for (PieceIndex index = 0; index < files.get_piece_count(); ++index) {
    const LocalPieces::Location* source = context_.local->find_hash(files.get_piece_hashes()[index]);
    if (context_.staged->is_missing(index) && source != nullptr)
      pieces.push_back({source->file_index, {source->get_offset(), files.get_piece_range(index).size_bytes}});
  }
  const auto get_position = [](const LocalRange& piece) {
    return std::pair(piece.path_index, piece.range.offset);
  };
  std::ranges::sort(pieces, {}, get_position);
  // One copy supplies all equal pieces.
  pieces.erase(std::ranges::unique(pieces, {}, get_position).begin(), pieces.end());
  return pieces;
}

Result<> PieceReuse::copy_pieces(std::span<const LocalRange> pieces) const {
  LocalPieces::Reader reader(*context_.local);
  Bytes bytes;
  for (const auto& [file_index, range] : pieces) {
    bytes.resize(range.size_bytes);
    if (reader.read_file(file_index, range.offset, bytes))
      RANKCAST_RETURN_IF_ERROR(context_.spool->yield_space(
          context_.staged->store_pieces(std::array{ByteSpan(bytes)}, DataOrigin::kDisk)));
  }
  return {};
}

void PieceReuse::apply_round(size_t round_index, const DiskTasks::Completion& completion) {
  const auto& rounds = planner_.get_schedule().rounds;
  if (round_index == rounds.size()) {
    fetcher_->fetch_frames({}, {}, completion);
    return;
  }
  std::vector<const ScheduledSegment*> segments;
  std::vector<FrameRequest> requests;
  for (const ScheduledSegment& segment : rounds[round_index]) {
    if (!spool_.needs_segment(segment)) continue;
    segments.push_back(&segment);
    requests.push_back(segment.frame);
  }
  fetcher_->fetch_frames(
      std::move(requests),
      [this, segments = std::move(segments)](size_t index, ByteSpan delta) {
        return spool_.yield_space(apply_segment(context_, *segments[index], delta));
      },
      [=, this](TimePoint /*now*/) { apply_round(round_index + 1, completion); });
}

}  // namespace rankcast
