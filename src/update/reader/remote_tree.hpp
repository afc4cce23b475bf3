// Fetches and parses the sections of a tree.
#pragma once

#include "tree/ancestor.hpp"
#include "tree/chunk.hpp"
#include "update/reader/remote_rollback.hpp"
#include "update/state/index_cache.hpp"
#include "update/state/provenance.hpp"

namespace rankcast {

/// The published data of one version. Each method starts a batch of the FrameFetcher. Handlers run in the
/// background, concurrently.
class RemoteTree {
 public:
  using Completion = DiskTasks::Completion;
  using ChunkHandler = std::function<void(std::span<const Chunk>)>;
  using StreamHandler = std::function<Result<>(uint64_t stream_offset, ByteSpan bytes)>;

  RemoteTree(Pack pack, FrameFetcher& fetcher);
  RemoteTree(const RemoteTree&) = delete;
  RemoteTree& operator=(const RemoteTree&) = delete;

  /// One of these three must be complete before any other call. The footer and the plan need no release key.
  /// `read_installed_index` returns any bytes, and saves most of the download if they are the encoded index
  /// of a base or of a successor.
  void fetch_footer(Completion completion);
  void fetch_index(const std::function<Bytes(const IndexRating&)>& read_installed_index,
                   const Completion& completion);

  /// Presents a plain file as a tree, with the index of a rollback delta from `installed`. `handler` receives
  /// false if there is none.
  void fetch_plain_index(const VersionIdentity& installed, const std::function<void(bool)>& handler);

  /// Also fetches the ancestors.
  void fetch_plan(const Completion& completion);

  /// It must be complete before the next two methods are called.
  void fetch_layout(Completion completion);

  /// Delivers the chunk pages that overlap `ranges`, which are sorted and disjoint ranges of the stream.
  void fetch_chunks(std::span<const ByteRange> ranges, ChunkHandler handler, Completion completion);

  /// Delivers each byte of `ranges` once.
  void fetch_stream(std::span<const ByteRange> ranges, StreamHandler handler, Completion completion);

  /// Returns the frames that fetch_stream() reads.
  [[nodiscard]] std::vector<FrameRequest> list_stream_frames(std::span<const ByteRange> ranges) const;

  /// Returns the ranges that a first installation can read, without the index. It needs the plan.
  [[nodiscard]] std::vector<FrameRequest> list_installation_ranges() const;

  /// The rating is highest for a base or an ancestor, and otherwise counts the paths in common with this
  /// version. Before its index is known, it prefers a large index, whose patch saves most.
  [[nodiscard]] uint64_t rate_installed_index(ByteSpan encoded_index) const;

  /// Returns the SHA-256 of a single file, or of the content of a directory.
  [[nodiscard]] Digest get_version_hash() const {
    return index_.file_hash.value_or(pack_.content->content_hash);
  }

  /// It needs the index, and hashes its file table.
  [[nodiscard]] Provenance make_provenance(const std::string& requested_name) const {
    return rankcast::make_provenance(pack_.content->name, requested_name, footer_.statement, index_.files);
  }
  [[nodiscard]] bool lacks_key() const { return pack_.content->is_embargoed() && !pack_.key; }
  [[nodiscard]] bool is_plain_file() const { return pack_.content->format != ContentFormat::kTree; }

  /// Has a value after fetch_plain_index().
  [[nodiscard]] const std::optional<VersionIdentity>& get_installed_file() const { return installed_file_; }
  [[nodiscard]] const Pack& get_pack() const { return pack_; }
  [[nodiscard]] FrameFetcher& get_fetcher() const { return *fetcher_; }
  [[nodiscard]] RemoteRollback& get_rollback() { return rollback_; }
  [[nodiscard]] const std::vector<Ancestor>& get_ancestors() const { return ancestors_; }
  [[nodiscard]] const TreeFooter& get_footer() const { return footer_; }
  [[nodiscard]] const FrameRequest& get_index_request() const { return index_request_; }
  [[nodiscard]] const TreeIndex& get_index() const { return index_; }
  [[nodiscard]] const PreloadPlan& get_plan() const { return plan_; }
  [[nodiscard]] const PackLayout& get_layout() const { return layout_; }

 private:
  /// The extents that each frame supplies to some ranges of the stream.
  struct StreamFrames {
    std::vector<FrameRequest> requests;
    std::vector<std::vector<Extent>> extents;
  };

  /// The encoded index of the output, while fetch_index() runs.
  struct InstalledIndex {
    Bytes bytes;
    VersionIdentity identity;
  };

  void fetch_frame(const Pack& pack, const std::optional<ByteRange>& range,
                   std::function<Result<>(ByteSpan)> handle_frame, Completion completion);
  Result<> parse_footer(ByteSpan bytes);
  void fetch_index_patch(const Pack& pack, const TreeFooter& footer, const Completion& completion);
  void fetch_whole_index(const Completion& completion);
  [[nodiscard]] StreamFrames find_stream_frames(std::span<const ByteRange> ranges) const;

  Pack pack_;
  Pack raw_pack_;
  Pack unencrypted_pack_{pack_.content};
  FrameFetcher* fetcher_;
  TreeFooter footer_;
  FrameRequest index_request_{};  ///< The index or the index patch that was fetched.
  RemoteRollback rollback_{pack_, *fetcher_};
  std::optional<InstalledIndex> installed_index_;
  std::optional<VersionIdentity> installed_file_;
  bool has_index_ = false;
  TreeIndex index_;
  PreloadPlan plan_;
  std::vector<Ancestor> ancestors_;
  std::vector<Pack> referenced_packs_;  ///< They are raw.
  PackLayout layout_;
};

}  // namespace rankcast
