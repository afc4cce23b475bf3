#include "forwarder/prefetch_scope.hpp"

#include "tree/footer.hpp"

namespace rankcast {

std::vector<GenerationIndex> list_verifiable_generations(const Manifest& manifest) {
  const ContentLayout layout(manifest.size_bytes);
  const std::vector<GenerationIndex> data_indexes =
      manifest.get_generations().list_indexes({0, layout.get_data_generation_count()});
  std::set<GenerationIndex> page_indexes;
  for (const GenerationIndex index : data_indexes) {
    auto location = layout.get_hash_location(index);
    while (location && page_indexes.insert(location->page_index).second)
      location = layout.get_hash_location(location->page_index);
  }
  std::vector<GenerationIndex> indexes(page_indexes.begin(), page_indexes.end());
  indexes.insert(indexes.end(), data_indexes.begin(), data_indexes.end());
  return indexes;
}

std::shared_ptr<const Manifest> restrict_manifest(const Manifest& manifest, GenerationIndex begin) {
  const auto part = std::make_shared<Manifest>(manifest);
  const GenerationIndex end = ContentLayout(manifest.size_bytes).get_data_generation_count();
  part->alias_generations = begin < end ? GenerationSet{{begin, end}} : GenerationSet();
  return part;
}

ManifestList select_update_contents(ManifestList contents, ByteSpan last_generation) {
  std::erase_if(contents, [](const auto& manifest) { return manifest->is_alias(); });
  const bool has_rollback_delta = contents.size() > 1;
  const Manifest& version = *contents.back();
  if (version.format != ContentFormat::kTree) {
    if (has_rollback_delta) contents.back() = restrict_manifest(version, UINT32_MAX);
    return contents;
  }
  const Result<TreeFooter> footer = parse_tree_footer(last_generation, version.size_bytes);
  // The version's own deltas are between these two offsets.
  if (footer && (has_rollback_delta || footer->update_offset < footer->index_frame.offset))
    contents.back() = restrict_manifest(version, footer->update_offset / kGenerationBytes);
  return contents;
}

}  // namespace rankcast
