#include "packer/update_preview.hpp"

#include "update/state/provenance.hpp"

namespace rankcast {
namespace {

/// Returns the size of the frames that have the pieces of `tree` which `installed_files` lack.
uint64_t count_missing_frame_bytes(const PackedTree& tree, const FileTable& installed_files) {
  const std::set<ShortHash> installed_hashes(installed_files.get_piece_hashes().begin(),
                                             installed_files.get_piece_hashes().end());
  const FileTable& files = tree.index.files;
  std::set<uint32_t> frame_indexes;
  for (const Extent& extent : tree.layout.extents) {
    for (uint64_t offset = extent.range.offset; offset < extent.range.get_end();) {
      const PieceIndex index = files.find_piece(offset);
      if (!installed_hashes.contains(files.get_piece_hashes()[index]))
        frame_indexes.insert(extent.frame_index);
      offset = files.get_piece_range(index).get_end();
    }
  }
  uint64_t size_bytes = tree.index.layout_frame.size_bytes;
  for (const uint32_t index : frame_indexes) size_bytes += tree.layout.frames[index].range.size_bytes;
  return size_bytes;
}

}  // namespace

VersionPreview preview_tree(const PackedTree& tree, uint64_t stored_bytes,
                            std::span<const VersionDescription> earlier_versions) {
  const FileTable& files = tree.index.files;
  const uint64_t table_bytes = stored_bytes - tree.footer.index_frame.offset;
  VersionPreview preview{stored_bytes, table_bytes + tree.index.layout_frame.size_bytes};
  for (const PackFrame& frame : tree.layout.frames) preview.installation_bytes += frame.range.size_bytes;
  const Provenance provenance = make_provenance({}, {}, tree.footer.statement, files);
  for (const VersionDescription& version : earlier_versions) {
    if (std::ranges::count(preview.updates, version.name, &UpdatePreview::installed_name) > 0) continue;
    const auto delta = std::ranges::find(tree.deltas, version.version_hash, &BaseDelta::base_hash);
    UpdatePreview& update = preview.updates.emplace_back(
        version.name,
        !version.is_directory ||
            replaces_version(provenance, make_provenance(version.name, {}, version.statement, version.files)),
        table_bytes + (delta == tree.deltas.end() ? count_missing_frame_bytes(tree, version.files)
                                                  : delta->range.size_bytes));
    for (const TreeEntry& entry : version.files.get_entries()) {
      if (!version.is_directory || entry.type == EntryType::kDirectory ||
          has_equal_entry(files, version.files, entry))
        continue;
      if (files.find_entry(entry.get_path())) {
        update.changed_paths.push_back(entry.get_path());
      } else if (update.is_replaced || !version.statement || !provenance.statement) {
        update.deleted_paths.push_back(entry.get_path());
      }
    }
  }
  return preview;
}

}  // namespace rankcast
