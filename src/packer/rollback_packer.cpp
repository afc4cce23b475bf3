#include "packer/rollback_packer.hpp"

#include "tree/rollback_delta.hpp"

namespace rankcast {
namespace {

/// The result has no hashes, because a client hashes these files itself.
FileTable list_added_files(const FileTable& files, const FileTable& base_files) {
  FileTable added_files;
  for (const TreeEntry& entry : files.get_entries()) {
    if (entry.range.size_bytes > 0 && !base_files.find_entry(entry.get_path()))
      added_files.add_entry({entry.get_path()});
  }
  return added_files;
}

}  // namespace

// A directory cannot replace a single file.
bool needs_rollback(const TreeIndex& source, const BaseVersion& target) {
  return target.index.file_hash.has_value() == source.file_hash.has_value() &&
         !std::ranges::equal(target.index.files.get_piece_hashes(), source.files.get_piece_hashes());
}

Result<std::string> pack_rollback(const DeltaVersion& source, const TreeIndex& index, const BaseVersion& base,
                                  size_t thread_count, File& output, PackProgress& progress) {
  const VersionIdentity identity = identify_version(index);
  ContentWriter writer(output, derive_rollback_key(base.get_pack(), identity));
  TreeIndex rollback_index{.files = base.index.files,
                           .retired_files = list_added_files(index.files, base.index.files),
                           .file_hash = base.index.file_hash};
  RANKCAST_RETURN_IF_ERROR(
      write_delta(make_delta_version(base), source, rollback_index, writer, thread_count, progress));
  const Bytes base_index = base.is_tree() ? encode_tree_index(base.index) : Bytes();
  const Result<ByteRange> index_frame =
      writer.write_frame(make_patch(base_index, encode_tree_index(rollback_index)));
  RANKCAST_RETURN_IF_ERROR(index_frame);
  TreeFooter footer{.index_frame = *index_frame};
  if (!index.file_hash)
    RANKCAST_RETURN_IF_ERROR(
        write_index_patch(index, base_index, base.footer.index_frame.size_bytes, writer, footer));
  RANKCAST_RETURN_IF_ERROR(writer.write_footer(footer));
  return get_rollback_name(get_reference(base.get_manifest()), identity);
}

}  // namespace rankcast
