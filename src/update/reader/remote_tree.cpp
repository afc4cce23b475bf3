#include "update/reader/remote_tree.hpp"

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

void RemoteTree::fetch_frame(const Pack& pack, const std::optional<ByteRange>& range,
                             std::function<Result<>(ByteSpan)> handle_frame, Completion completion) {
  fetcher_->fetch_frames(
      range ? std::vector<FrameRequest>{{&pack, *range}} : std::vector<FrameRequest>(),
      [handler = std::move(handle_frame)](size_t /*index*/, ByteSpan bytes) { return handler(bytes); },
      std::move(completion));
}

Result<> RemoteTree::parse_footer(ByteSpan bytes) {
  RANKCAST_RETURN_IF_ERROR(assign_result(footer_, parse_tree_footer(bytes, pack_.content->size_bytes)));
  for (const Manifest& content : footer_.referenced_contents)
    referenced_packs_.push_back({.content = std::make_shared<const Manifest>(content), .is_raw = true});
  return {};
}

void RemoteTree::fetch_footer(Completion completion) {
  fetch_frame(raw_pack_, get_footer_range(pack_.content->size_bytes),
              std::bind_front(&RemoteTree::parse_footer, this), std::move(completion));
}

void RemoteTree::fetch_index(const std::function<Bytes(const IndexRating&)>& read_installed_index,
                             const Completion& completion) {
  const auto read_footer = [=, this](ByteSpan bytes) {
    return parse_footer(bytes).map([&] {
      if (footer_.index_frame.size_bytes < kMinPatchedIndexBytes) return;
      Bytes index = read_installed_index(std::bind_front(&RemoteTree::rate_installed_index, this));
      const VersionIdentity identity = identify_directory_version(index);
      if (!index.empty()) installed_index_ = {std::move(index), identity};
    });
  };
  const Completion fetch_whole = [=, this](TimePoint /*now*/) { fetch_whole_index(completion); };
  const auto fetch_rollback_patch = [=, this](const RollbackDelta* delta) {
    delta != nullptr ? fetch_index_patch(delta->pack, *delta->footer, fetch_whole)
                     : fetch_whole_index(completion);
  };
  const auto find_rollback = [=, this](TimePoint now) {
    has_index_ ? fetch_whole(now) : rollback_.find_delta(installed_index_->identity, fetch_rollback_patch);
  };
  fetch_frame(raw_pack_, get_footer_range(pack_.content->size_bytes), read_footer, [=, this](TimePoint now) {
    installed_index_ ? fetch_index_patch(pack_, footer_, find_rollback) : fetch_whole(now);
  });
}

uint64_t RemoteTree::rate_installed_index(ByteSpan encoded_index) const {
  const ShortHash hash = identify_directory_version(encoded_index).hash;
  const auto has_delta = [&](const std::vector<BaseDelta>& deltas) {
    return std::ranges::count(deltas, hash, &BaseDelta::base_hash) > 0;
  };
  if (footer_.find_index_patch(hash) || has_delta(plan_.deltas) ||
      std::ranges::any_of(ancestors_, has_delta, &Ancestor::deltas))
    return UINT64_MAX;
  if (index_.get_path_count() == 0) return encoded_index.size();
  const TreeIndex installed = parse_tree_index(encoded_index).value_or(TreeIndex());
  return std::ranges::count_if(installed.files.get_entries(), [this](const TreeEntry& entry) {
    return index_.find_path(entry.get_path()).has_value();
  });
}

void RemoteTree::fetch_plain_index(const VersionIdentity& installed,
                                   const std::function<void(bool)>& handler) {
  installed_file_ = installed;
  rollback_.find_route(installed, nullptr, [=, this](const std::optional<RollbackRoute>& route) {
    if (route) {
      const RollbackDelta& delta = *route->deltas.back();
      index_ = {.files = delta.index->files, .file_hash = delta.index->file_hash};
      index_request_ = {&delta.pack, delta.footer->index_frame};
      footer_.update_offset = pack_.content->size_bytes;
    }
    handler(index_.file_hash == pack_.content->content_hash &&
            index_.files.get_stream_size() == pack_.content->size_bytes);
  });
}

void RemoteTree::fetch_index_patch(const Pack& pack, const TreeFooter& footer, const Completion& completion) {
  const auto apply_index_patch = [this](ByteSpan patch) {
    has_index_ = true;
    const Result<Bytes> bytes = apply_patch(patch, std::exchange(installed_index_, std::nullopt)->bytes);
    return assign_result(index_, bytes.and_then(parse_tree_index));
  };
  const std::optional<ByteRange> frame = footer.find_index_patch(installed_index_->identity.hash);
  if (frame) index_request_ = {&pack, *frame};
  fetch_frame(pack, frame, apply_index_patch, completion);
}

void RemoteTree::fetch_whole_index(const Completion& completion) {
  installed_index_.reset();
  if (!has_index_) index_request_ = {&pack_, footer_.index_frame};
  fetch_frame(
      pack_, has_index_ ? std::nullopt : std::optional(footer_.index_frame),
      [this](ByteSpan bytes) { return assign_result(index_, parse_tree_index(bytes)); }, completion);
}

void RemoteTree::fetch_plan(const Completion& completion) {
  const auto fetch_keys = [=, this](TimePoint /*now*/) {
    fetch_frame(
        pack_, lacks_key() ? std::nullopt : std::optional(footer_.ancestor_frames->key_frame),
        [this](ByteSpan bytes) { return parse_ancestor_keys(bytes, ancestors_); }, completion);
  };
  const Completion fetch_ancestors = [=, this](TimePoint /*now*/) {
    fetch_frame(
        unencrypted_pack_, footer_.ancestor_frames->list_frame,
        [this](ByteSpan bytes) { return assign_result(ancestors_, parse_ancestor_list(bytes, plan_)); },
        fetch_keys);
  };
  fetch_frame(
      unencrypted_pack_, footer_.preload_frame,
      [this](ByteSpan bytes) { return assign_result(plan_, parse_preload_plan(bytes, footer_)); },
      footer_.ancestor_frames ? fetch_ancestors : completion);
}

std::vector<FrameRequest> RemoteTree::list_installation_ranges() const {
  std::vector<FrameRequest> requests{{&raw_pack_, {0, footer_.update_offset}}};
  for (size_t index = 0; index < plan_.referenced_ranges.size(); ++index) {
    for (const ByteRange& range : plan_.referenced_ranges[index])
      requests.push_back({&referenced_packs_[index], range});
  }
  return requests;
}

void RemoteTree::fetch_layout(Completion completion) {
  const auto parse_layout = [this](ByteSpan bytes) {
    return assign_result(layout_, parse_pack_layout(bytes, pack_, footer_, index_.files.get_stream_size()));
  };
  if (is_plain_file())
    layout_ = make_plain_layout(pack_.content, split_range({0, pack_.content->size_bytes}, kPieceBytes));
  fetch_frame(pack_, is_plain_file() ? std::nullopt : std::optional(index_.layout_frame), parse_layout,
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
RemoteTree::StreamFrames RemoteTree::find_stream_frames(std::span<const ByteRange> ranges) const {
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
  return {std::move(requests), std::move(request_extents)};
}

std::vector<FrameRequest> RemoteTree::list_stream_frames(std::span<const ByteRange> ranges) const {
  return find_stream_frames(ranges).requests;
}

void RemoteTree::fetch_stream(std::span<const ByteRange> ranges, StreamHandler handler,
                              Completion completion) {
  auto [requests, request_extents] = find_stream_frames(ranges);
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
