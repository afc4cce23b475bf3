#include "packer/tree_packer.hpp"

#include <map>

#include "packer/delta_writer.hpp"
#include "packer/pack_plan.hpp"
#include "tree/preload_plan.hpp"

namespace rankcast {
namespace {

constexpr size_t kChunksPerPage = 4096;

/// A smaller index shares all its generations with the deltas and the footer, so a patch would save nothing.
constexpr size_t kMinPatchedIndexBytes = 2 * kGenerationBytes;

/// Keeps the index from growing with the history. Only a client without its list of installed paths needs
/// more.
constexpr uint8_t kMaxRetiredVersionCount = 8;

FileTable list_retired_files(const FileTable& files, std::span<const BaseVersion* const> bases) {
  std::map<std::string, std::pair<const FileTable*, const TreeEntry*>> entries;
  for (const BaseVersion* base : bases) {
    if (base->is_confidential(files)) continue;
    for (const FileTable* table : {&base->index.files, &base->index.retired_files}) {
      for (const TreeEntry& entry : table->get_entries()) {
        if (entry.retired_version_count < kMaxRetiredVersionCount && !files.find_entry(entry.get_path())) {
          entries.try_emplace(entry.get_path(), table, &entry);
        }
      }
    }
  }
  FileTable retired_files;
  for (const auto& [path, origin] : entries) {
    PieceIndex index = retired_files.get_piece_count();
    const TreeEntry& entry = *origin.second;
    retired_files.add_entry({path, entry.type, static_cast<uint8_t>(entry.retired_version_count + 1),
                             entry.range.size_bytes, entry.link_target});
    for (const ShortHash& hash : origin.first->get_piece_hashes(entry))
      retired_files.set_piece_hash(index++, hash);
  }
  return retired_files;
}

Result<Bytes> read_frame_chunks(const SourceTree& source, const NewFrame& frame, size_t size_bytes) {
  Bytes bytes(size_bytes);
  MutableByteSpan remainder = bytes;
  EntryReader reader = source.make_reader();
  for (const Chunk* chunk : frame.chunks) {
    const MutableByteSpan destination = remainder.first(chunk->range.size_bytes);
    RANKCAST_RETURN_IF_ERROR(reader.read_stream(source.files, chunk->range.offset, destination));
    if (compute_short_hash(destination) != chunk->hash) {
      return make_entry_change_error(
          source.files.get_piece_entry(source.files.find_piece(chunk->range.offset)).get_path());
    }
    remainder = remainder.subspan(destination.size());
  }
  return bytes;
}

Result<> write_pack(const SourceTree& source, PackPlan& plan, const PackOptions& options,
                    ContentWriter& writer, PackProgress& progress) {
  std::vector<PackFrame>& frames = plan.layout.frames;
  uint64_t total_bytes = 0;
  for (const NewFrame& frame : plan.new_frames) total_bytes += frames[frame.frame_index].decoded_bytes;
  progress.begin_step("compressing", total_bytes);
  const auto ranges = writer.write_frames(options.thread_count, plan.new_frames.size(),
                                          options.compression_level, [&](size_t index) {
                                            const NewFrame& frame = plan.new_frames[index];
                                            const size_t size_bytes = frames[frame.frame_index].decoded_bytes;
                                            return progress.add_completed_bytes(size_bytes).and_then([&] {
                                              return read_frame_chunks(source, frame, size_bytes);
                                            });
                                          });
  RANKCAST_RETURN_IF_ERROR(ranges);
  for (size_t index = 0; index < ranges->size(); ++index)
    frames[plan.new_frames[index].frame_index].range = (*ranges)[index];
  return {};
}

Result<> write_chunk_pages(std::span<const Chunk> chunks, PackLayout& layout, size_t thread_count,
                           ContentWriter& writer) {
  const std::vector<ByteRange> pages = split_range({0, chunks.size()}, kChunksPerPage);
  const auto get_page = [&](size_t index) {
    return chunks.subspan(pages[index].offset, pages[index].size_bytes);
  };
  const auto frames = writer.write_frames(thread_count, pages.size(), 1,
                                          [&](size_t index) { return encode_chunk_page(get_page(index)); });
  RANKCAST_RETURN_IF_ERROR(frames);
  for (size_t index = 0; index < pages.size(); ++index) {
    const uint64_t offset = get_page(index).front().range.offset;
    layout.chunk_pages.push_back(
        {{offset, get_page(index).back().range.get_end() - offset}, (*frames)[index]});
  }
  return {};
}

Result<> write_index(const TreeIndex& index, std::span<const BaseVersion* const> bases, ContentWriter& writer,
                     TreeFooter& footer) {
  const Bytes bytes = encode_tree_index(index);
  const Result<ByteRange> index_frame = writer.write_frame(bytes);
  RANKCAST_RETURN_IF_ERROR(index_frame);
  footer.index_frame = *index_frame;
  // A client keeps no index beside a single file.
  if (index.file_hash || index_frame->size_bytes < kMinPatchedIndexBytes) return {};
  for (const BaseVersion* base : bases) {
    if (base->is_confidential(index.files)) continue;
    const Bytes base_bytes = encode_tree_index(base->index);
    const Bytes patch = make_patch(base_bytes, bytes);
    if (patch.size() > index_frame->size_bytes / 4) continue;
    const Result<ByteRange> frame = writer.write_frame(patch);
    RANKCAST_RETURN_IF_ERROR(frame);
    footer.index_patches.push_back({compute_short_hash(base_bytes), *frame});
  }
  return {};
}

/// Writes the sections that an updating client needs.
Result<> write_update(const SourceTree& source, std::span<const BaseVersion> bases, const PackPlan& plan,
                      ByteRange layout_frame, size_t thread_count, ContentWriter& writer, TreeFooter& footer,
                      PackProgress& progress) {
  // The output of a single file cannot hold a directory, nor the reverse.
  std::vector<const BaseVersion*> delta_bases;
  for (const BaseVersion& base : bases) {
    if (base.index.file_hash.has_value() == source.file_hash.has_value()) delta_bases.push_back(&base);
  }
  TreeIndex index{.files = source.files,
                  .retired_files = list_retired_files(source.files, delta_bases),
                  .file_hash = source.file_hash,
                  .layout_frame = layout_frame};
  if (index.retired_files.get_entries().size() > kMaxEntryCount) {
    return make_error(ErrorCode::kInvalidArgument, "the base versions have more than {} other paths",
                      kMaxEntryCount);
  }
  if (!delta_bases.empty() && writer.get_size() > kGenerationBytes / 2)
    RANKCAST_RETURN_IF_ERROR(writer.pad_to_generation());
  footer.update_offset = writer.get_size();
  PreloadPlan preload_plan{plan.referenced_ranges};
  for (const BaseVersion* base : delta_bases) {
    const uint64_t offset = writer.get_size();
    RANKCAST_RETURN_IF_ERROR(write_delta(make_delta_version(source), make_delta_version(*base), index, writer,
                                         thread_count, progress));
    preload_plan.deltas.push_back({compute_version_hash(base->index), {offset, writer.get_size() - offset}});
  }
  RANKCAST_RETURN_IF_ERROR(write_index(index, delta_bases, writer, footer));
  if (!bases.empty()) {
    const Result<ByteRange> preload_frame = writer.write_unencrypted_frame(encode_preload_plan(preload_plan));
    RANKCAST_RETURN_IF_ERROR(preload_frame);
    footer.preload_frame = *preload_frame;
  }
  return writer.write_footer(footer);
}

}  // namespace

Result<PackedTree> pack_tree(const SourceTree& source, std::span<const BaseVersion> bases,
                             const PackOptions& options, File& output, PackProgress& progress) {
  ContentWriter writer(output, options.key);
  PackPlan plan =
      (options.key ? plan_embargoed_pack : plan_pack)(source, bases.empty() ? nullptr : &bases.front());
  RANKCAST_RETURN_IF_ERROR(write_pack(source, plan, options, writer, progress));
  RANKCAST_RETURN_IF_ERROR(
      write_chunk_pages(source.chunks.get_chunks(), plan.layout, options.thread_count, writer));
  const Result<ByteRange> layout_frame = writer.write_frame(encode_pack_layout(plan.layout));
  RANKCAST_RETURN_IF_ERROR(layout_frame);
  TreeFooter footer{.referenced_contents = list_referenced_contents(plan.layout, plan.referenced_ranges)};
  RANKCAST_RETURN_IF_ERROR(
      write_update(source, bases, plan, *layout_frame, options.thread_count, writer, footer, progress));
  return PackedTree{std::move(footer), std::move(plan.layout)};
}

}  // namespace rankcast
