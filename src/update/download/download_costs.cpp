#include "update/download/download_costs.hpp"

namespace rankcast {

uint64_t count_download_bytes(const RemoteTree& remote, const FrameRequest& request) {
  uint64_t size_bytes = 0;
  const auto [begin, end] = get_generation_range(request.range);
  for (GenerationIndex index = begin; index < end; ++index) {
    if (!remote.get_fetcher().get_listener().is_generation_local({request.pack->content->content_id, index}))
      size_bytes +=
          intersect_ranges(request.range, {uint64_t{index} * kGenerationBytes, kGenerationBytes}).size_bytes;
  }
  return size_bytes;
}

std::vector<ChainStep> find_cheapest_chain(const RemoteTree& remote, const VersionIdentity& installed) {
  std::vector<const Ancestor*> ancestors;
  for (const Ancestor& ancestor : remote.get_ancestors()) {
    if (!remote.get_fetcher().is_unavailable(ancestor.pack)) ancestors.push_back(&ancestor);
  }
  return find_cheapest_chain(
      installed.hash, remote.get_plan().deltas, ancestors, [&](const Ancestor* ancestor, ByteRange range) {
        return count_download_bytes(remote,
                                    {ancestor != nullptr ? &ancestor->pack : &remote.get_pack(), range});
      });
}

uint64_t estimate_installation_bytes(const RemoteTree& remote) {
  uint64_t size_bytes = 0;
  uint64_t sampled_bytes = 0;
  for (const auto& [pack, range] : remote.list_installation_ranges()) {
    size_bytes += range.size_bytes;
    for (const uint64_t offset : {range.offset, range.get_end() - 1})
      sampled_bytes += count_download_bytes(remote, {pack, intersect_ranges(range, {offset, 1})});
  }
  return sampled_bytes > 0 ? size_bytes : 0;
}

}  // namespace rankcast
