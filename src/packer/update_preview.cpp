#include "packer/update_preview.hpp"

#include "update/state/provenance.hpp"

namespace rankcast {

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
        delta == tree.deltas.end() ? preview.installation_bytes : table_bytes + delta->range.size_bytes);
    for (const TreeEntry& entry : version.files.get_entries()) {
      if (!version.is_directory || entry.type == EntryType::kDirectory ||
          has_equal_entry(files, version.files, entry))
        continue;
      if (files.find_entry(entry.get_path())) {
        update.changed_paths.push_back(entry.get_path());
      } else if (update.is_replaced) {
        update.deleted_paths.push_back(entry.get_path());
      }
    }
  }
  return preview;
}

}  // namespace rankcast
