#include "update/remote_tree.hpp"

#include <unordered_map>
#include <utility>

#include "tree/delta_codec.hpp"

namespace rankcast {
namespace {

template <class Value>
Result<> assign_result(Value& destination, Result<Value> result) {
  RANKCAST_RETURN_IF_ERROR(result);
  destination = std::move(*result);
  return {};
}

}  // namespace

RemoteTree::RemoteTree(Pack pack, FrameFetcher& fetcher)
    : pack_(std::move(pack)), raw_pack_{.content = pack_.content, .is_raw = true}, fetcher_(&fetcher) {}

void RemoteTree::fetch_index(std::function<Bytes()> read_installed_index, Completion completion) {
  fetcher_->fetch_frames(
      {{&raw_pack_, get_footer_range(pack_.content->size_bytes)}},
      [this, read_index = std::move(read_installed_index)](size_t /*index*/, ByteSpan bytes) {
        return assign_result(footer_, parse_tree_footer(bytes)).map([&] { select_index_frame(read_index); });
      },
      [this, completion = std::move(completion)](TimePoint /*now*/) {
        fetcher_->fetch_frames(
            {{&pack_, index_frame_}},
            [this](size_t /*index*/, ByteSpan bytes) { return parse_index_frame(bytes); }, completion);
      });
}

void RemoteTree::select_index_frame(const std::function<Bytes()>& read_installed_index) {
  index_frame_ = footer_.index_frame;
  if (footer_.index_patches.empty()) return;
  Bytes installed_index = read_installed_index();
  const auto patch =
      std::ranges::find(footer_.index_patches, compute_short_hash(installed_index), &IndexPatch::base_hash);
  if (patch == footer_.index_patches.end()) return;
  index_frame_ = patch->frame;
  patch_source_ = std::move(installed_index);
}

Result<> RemoteTree::parse_index_frame(ByteSpan bytes) {
  const std::optional<Bytes> source = std::exchange(patch_source_, std::nullopt);
  return assign_result(
      index_, source ? apply_patch(bytes, *source).and_then(parse_tree_index) : parse_tree_index(bytes));
}

void RemoteTree::fetch_deltas(std::vector<const DeltaSegment*> segments, DeltaHandler handler,
                              Completion completion) {
  std::vector<FrameRequest> requests;
  requests.reserve(segments.size());
  for (const DeltaSegment* segment : segments) requests.push_back({&pack_, segment->frame});
  fetcher_->fetch_frames(
      std::move(requests),
      [segments = std::move(segments), handler = std::move(handler)](size_t index, ByteSpan bytes) {
        return handler(*segments[index], bytes);
      },
      std::move(completion));
}

void RemoteTree::fetch_plan(Completion completion) {
  std::vector<FrameRequest> requests;
  if (footer_.preload_frame) requests.push_back({&unencrypted_pack_, *footer_.preload_frame});
  fetcher_->fetch_frames(
      std::move(requests),
      [this](size_t /*index*/, ByteSpan bytes) {
        return assign_result(plan_, parse_preload_plan(bytes, footer_));
      },
      std::move(completion));
}

void RemoteTree::fetch_layout(Completion completion) {
  fetcher_->fetch_frames(
      {{&pack_, index_.layout_frame}},
      [this](size_t /*index*/, ByteSpan bytes) {
        return assign_result(layout_,
                             parse_pack_layout(bytes, pack_, footer_, index_.files.get_stream_size()));
      },
      std::move(completion));
}

void RemoteTree::fetch_chunks(std::span<const ByteRange> ranges, ChunkHandler handler,
                              Completion completion) {
  std::vector<FrameRequest> requests;
  std::vector<ByteRange> page_ranges;
  for (const ChunkPage& page : layout_.chunk_pages) {
    if (find_overlaps(ranges, page.range).empty()) continue;
    requests.push_back({&pack_, page.frame});
    page_ranges.push_back(page.range);
  }
  fetcher_->fetch_frames(
      std::move(requests),
      [page_ranges = std::move(page_ranges), handler = std::move(handler)](size_t index, ByteSpan bytes) {
        return parse_chunk_page(bytes, page_ranges[index]).map(handler);
      },
      std::move(completion));
}

// Frames are fetched in the order of the stream, so that pieces complete early and an interruption loses few.
void RemoteTree::fetch_stream(std::span<const ByteRange> ranges, StreamHandler handler,
                              Completion completion) {
  std::vector<FrameRequest> requests;
  std::vector<std::vector<Extent>> request_extents;
  std::unordered_map<uint32_t, size_t> request_indexes;
  for (const Extent& extent : layout_.extents) {
    for (const ByteRange& range : find_overlaps(ranges, extent.range)) {
      const auto [entry, is_new] = request_indexes.try_emplace(extent.frame_index, requests.size());
      if (is_new) {
        const PackFrame& frame = layout_.frames[extent.frame_index];
        requests.push_back({&layout_.packs[frame.pack_index], frame.range});
        request_extents.emplace_back();
      }
      request_extents[entry->second].push_back(extent.get_part(range));
    }
  }
  fetcher_->fetch_frames(
      std::move(requests),
      [extents = std::move(request_extents), handler = std::move(handler)](size_t index,
                                                                           ByteSpan bytes) -> Result<> {
        for (const Extent& extent : extents[index]) {
          if (extent.frame_offset + extent.range.size_bytes > bytes.size()) return make_format_error("frame");
          RANKCAST_RETURN_IF_ERROR(
              handler(extent.range.offset, bytes.subspan(extent.frame_offset, extent.range.size_bytes)));
        }
        return {};
      },
      std::move(completion));
}

}  // namespace rankcast
