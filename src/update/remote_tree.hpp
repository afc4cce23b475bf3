// Fetches and parses the sections of a tree.
#pragma once

#include "tree/chunk.hpp"
#include "tree/preload_plan.hpp"
#include "update/frame_fetcher.hpp"

namespace rankcast {

/// The published data of one version. Each method starts a batch of the FrameFetcher. Handlers run in the
/// background, concurrently.
class RemoteTree {
 public:
  using Completion = DiskTasks::Completion;
  using ChunkHandler = std::function<void(std::span<const Chunk>)>;
  using StreamHandler = std::function<Result<>(uint64_t stream_offset, ByteSpan bytes)>;
  using DeltaHandler = std::function<Result<>(const DeltaSegment&, ByteSpan delta)>;

  RemoteTree(Pack pack, FrameFetcher& fetcher);

  /// It must be complete before any other call. `read_installed_index` returns any bytes, and saves most of
  /// the download if they are the encoded index of a base version.
  void fetch_index(std::function<Bytes()> read_installed_index, Completion completion);
  void fetch_deltas(std::vector<const DeltaSegment*> segments, DeltaHandler handler, Completion completion);

  void fetch_plan(Completion completion);

  /// It must be complete before the next two methods are called.
  void fetch_layout(Completion completion);

  /// Delivers the chunk pages that overlap `ranges`, which are sorted and disjoint ranges of the stream.
  void fetch_chunks(std::span<const ByteRange> ranges, ChunkHandler handler, Completion completion);

  /// Delivers each byte of `ranges` once.
  void fetch_stream(std::span<const ByteRange> ranges, StreamHandler handler, Completion completion);

  /// Returns the SHA-256 of a single file, or of the content of a directory.
  [[nodiscard]] Digest get_version_hash() const {
    return index_.file_hash.value_or(pack_.content->content_hash);
  }
  [[nodiscard]] const TreeFooter& get_footer() const { return footer_; }
  [[nodiscard]] const TreeIndex& get_index() const { return index_; }
  [[nodiscard]] const PreloadPlan& get_plan() const { return plan_; }
  [[nodiscard]] const PackLayout& get_layout() const { return layout_; }

 private:
  void select_index_frame(const std::function<Bytes()>& read_installed_index);
  Result<> parse_index_frame(ByteSpan bytes);

  Pack pack_;
  Pack raw_pack_;
  Pack unencrypted_pack_{pack_.content};
  FrameFetcher* fetcher_;
  TreeFooter footer_;
  ByteRange index_frame_;
  std::optional<Bytes> patch_source_;  ///< Set if `index_frame_` is a patch.
  TreeIndex index_;
  PreloadPlan plan_;
  PackLayout layout_;
};

}  // namespace rankcast
