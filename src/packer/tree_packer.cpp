#include "packer/tree_packer.hpp"

#include <bit>
#include <map>

#include "packer/delta_writer.hpp"
#include "packer/pack_plan.hpp"
#include "update/scan/entry_content.hpp"

namespace rankcast {
namespace {

constexpr size_t kChunksPerPage = 4096;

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
  // Only a console without its records needs these paths, so the oldest give way at the limit of a table.
  for (int age = kMaxRetiredVersionCount; entries.size() > kMaxEntryCount; --age)
    std::erase_if(entries,
                  [age](const auto& item) { return item.second.second->retired_version_count >= age; });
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
    RANKCAST_RETURN_IF_ERROR(
        source.read_verified_stream(reader, chunk->range.offset, remainder.first(chunk->range.size_bytes)));
    remainder = remainder.subspan(chunk->range.size_bytes);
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
  if (index.file_hash) return {};
  for (const BaseVersion* base : bases) {
    if (base->is_confidential(index.files)) continue;
    RANKCAST_RETURN_IF_ERROR(write_index_patch(base->index, bytes, index_frame->size_bytes, writer, footer));
  }
  return {};
}

/// Returns the nearest ancestors first. A confidential base hides those behind it.
std::vector<Ancestor> list_ancestors(const FileTable& files, std::vector<const BaseVersion*> bases) {
  std::erase_if(bases, [&](const BaseVersion* base) {
    return base->plan.deltas.empty() || base->is_confidential(files);
  });
  std::vector<Ancestor> ancestors;
  const auto add_ancestor = [&](const Ancestor& ancestor) {
    const auto has_same_content = [&](const Ancestor& other) {
      return other.pack.content->content_id == ancestor.pack.content->content_id;
    };
    if (ancestors.size() < kMaxAncestorCount && std::ranges::none_of(ancestors, has_same_content))
      ancestors.push_back(ancestor);
  };
  for (const BaseVersion* base : bases)
    add_ancestor(
        {base->get_pack(), identify_version(base->index).hash, base->footer.index_frame, base->plan.deltas});
  for (const BaseVersion* base : bases) std::ranges::for_each(base->ancestors, add_ancestor);
  return ancestors;
}

/// Returns the disk space of the files that `base_files` lacks. It is readable under embargo, so it is
/// rounded up until it identifies no set of files.
uint64_t estimate_changed_bytes(const FileTable& files, const FileTable& base_files) {
  constexpr uint64_t kStepsPerDoubling = 8;
  uint64_t size_bytes = 0;
  for (const TreeEntry& entry : files.get_entries()) {
    if (!has_equal_entry(base_files, files, entry)) size_bytes += get_allocated_bytes(entry);
  }
  const uint64_t step_bytes = std::max(std::bit_floor(size_bytes) / kStepsPerDoubling, kAllocationUnitBytes);
  return (size_bytes + step_bytes - 1) / step_bytes * step_bytes;
}

Result<> write_plan(const PreloadPlan& plan, const std::vector<Ancestor>& ancestors, ContentWriter& writer,
                    TreeFooter& footer) {
  const Result<ByteRange> preload_frame = writer.write_unencrypted_frame(encode_preload_plan(plan));
  RANKCAST_RETURN_IF_ERROR(preload_frame);
  footer.preload_frame = *preload_frame;
  const Result<ByteRange> list_frame = writer.write_unencrypted_frame(encode_ancestor_list(ancestors, plan));
  RANKCAST_RETURN_IF_ERROR(list_frame);
  return writer.write_frame(encode_ancestor_keys(ancestors)).map([&](ByteRange key_frame) {
    footer.ancestor_frames = {*list_frame, key_frame};
  });
}

/// Returns a segment without pieces. It keeps anyone from guessing the index, and thus the VersionIdentity,
/// of a version under embargo that only deletes or renames files.
DeltaSegment make_salt_segment(const ReleaseKey& key) {
  return {.source_hash = compute_short_hash(compute_hmac(key.bytes, as_byte_span("rankcast index salt")))};
}

/// Writes the sections that an updating client needs.
Result<> write_update(const SourceTree& source, std::span<const BaseVersion> bases, const PackPlan& plan,
                      const PackOptions& options, ContentWriter& writer, PackedTree& tree,
                      PackProgress& progress) {
  TreeFooter& footer = tree.footer;
  TreeIndex& index = tree.index;
  // The output of a single file cannot hold a directory, nor the reverse.
  std::vector<const BaseVersion*> delta_bases;
  for (const BaseVersion& base : bases) {
    if (base.index.file_hash.has_value() == source.file_hash.has_value()) delta_bases.push_back(&base);
  }
  index.retired_files = list_retired_files(source.files, delta_bases);
  if (options.key) index.delta_segments.push_back(make_salt_segment(*options.key));
  if (!delta_bases.empty() && writer.get_size() > kGenerationBytes / 2)
    RANKCAST_RETURN_IF_ERROR(writer.pad_to_generation());
  footer.update_offset = writer.get_size();
  PreloadPlan preload_plan{.referenced_ranges = plan.referenced_ranges,
                           .total_bytes = estimate_changed_bytes(source.files, {})};
  for (const BaseVersion* base : delta_bases) {
    const uint64_t offset = writer.get_size();
    DeltaVersion delta_base = make_delta_version(*base);
    delta_base.is_confidential = base->is_confidential(source.files);
    RANKCAST_RETURN_IF_ERROR(
        write_delta(make_delta_version(source), delta_base, index, writer, options.thread_count, progress));
    preload_plan.deltas.push_back({identify_version(base->index).hash,
                                   {offset, writer.get_size() - offset},
                                   estimate_changed_bytes(source.files, base->index.files)});
  }
  tree.deltas = preload_plan.deltas;
  RANKCAST_RETURN_IF_ERROR(write_index(index, delta_bases, writer, footer));
  if (!bases.empty() || options.key)
    RANKCAST_RETURN_IF_ERROR(
        write_plan(preload_plan, list_ancestors(source.files, delta_bases), writer, footer));
  return writer.write_footer(footer);
}

}  // namespace

Result<PackedTree> pack_tree(const SourceTree& source, std::span<const BaseVersion> bases,
                             const PackOptions& options, File& output, PackProgress& progress) {
  ContentWriter writer(output, options.key);
  PackPlan plan = options.key ? plan_embargoed_pack(source, bases)
                              : plan_pack(source, bases.empty() ? nullptr : &bases.front());
  RANKCAST_RETURN_IF_ERROR(write_pack(source, plan, options, writer, progress));
  RANKCAST_RETURN_IF_ERROR(
      write_chunk_pages(source.chunks.get_chunks(), plan.layout, options.thread_count, writer));
  const Result<ByteRange> layout_frame = writer.write_frame(encode_pack_layout(plan.layout));
  RANKCAST_RETURN_IF_ERROR(layout_frame);
  PackedTree tree{{.referenced_contents = list_referenced_contents(plan.layout, plan.referenced_ranges),
                   .statement = options.statement},
                  {.files = source.files, .file_hash = source.file_hash, .layout_frame = *layout_frame}};
  RANKCAST_RETURN_IF_ERROR(write_update(source, bases, plan, options, writer, tree, progress));
  tree.layout = std::move(plan.layout);
  return tree;
}

}  // namespace rankcast
