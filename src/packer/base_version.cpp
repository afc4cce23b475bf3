#include "packer/base_version.hpp"

#include <mutex>

#include "update/reader/tree_output.hpp"
#include "update/scan/entry_content.hpp"

namespace rankcast {
namespace {

/// A plain file that compresses below this fraction is packed anew, which makes every fresh install smaller.
constexpr double kMinRawPackRatio = 0.99;
constexpr size_t kCompressionSampleCount = 256;

/// Runs when the tree has its index, its plan and its layout.
using TreeStep = std::function<void(RemoteTree&, const DiskTasks::Completion&)>;

class TreeStepOutput final : public TreeOutput {
 public:
  TreeStepOutput(Executor& executor, const std::optional<ReleaseKey>& key, TreeStep step)
      : TreeOutput(executor, key), step_(std::move(step)) {}

 private:
  void read_tree(RemoteTree& tree, DiskTasks& /*tasks*/, DiskTasks::Completion completion) override {
    tree.fetch_plan([this, &tree, completion](TimePoint /*now*/) {
      tree.fetch_layout([this, &tree, completion](TimePoint /*now*/) { step_(tree, completion); });
    });
  }

  TreeStep step_;
};

Result<> run_tree_step(const BaseOptions& options, const TreeStep& step) {
  return options.fetch_content(
      [&](Executor& executor) { return std::make_unique<TreeStepOutput>(executor, options.pack.key, step); });
}

Result<bool> is_compressible(const SourceTree& file) {
  const TreeEntry& entry = file.files.get_entries().front();
  EntryReader reader = file.make_reader();
  double saved_bytes = 0;
  const size_t stride = 1 + (file.files.get_piece_count() / kCompressionSampleCount);
  for (size_t index = 0; index < file.files.get_piece_count(); index += stride) {
    const Result<ByteSpan> bytes = reader.read_range(entry, file.files.get_piece_range(index));
    RANKCAST_RETURN_IF_ERROR(bytes);
    saved_bytes += (kMinRawPackRatio * static_cast<double>(bytes->size())) -
                   static_cast<double>(encode_frame(*bytes, 1, std::nullopt).size());
  }
  return saved_bytes > 0;
}

VersionDescription describe_tree_version(const Pack& pack, const TreeFooter& footer, const TreeIndex& index) {
  return {pack.content->name,           !index.file_hash, footer.statement, hash_file_table(index.files),
          identify_version(index).hash, index.files};
}

}  // namespace

Result<VersionDescription> fetch_version_description(const BaseOptions& options) {
  VersionDescription description{options.pack.content->name};
  if (options.pack.content->format != ContentFormat::kTree) return description;
  const auto describe_tree = [&](RemoteTree& tree, const DiskTasks::Completion& completion) {
    description = describe_tree_version(options.pack, tree.get_footer(), tree.get_index());
    tree.fetch_stream({}, {}, completion);
  };
  return run_tree_step(options, describe_tree).map([&] { return description; });
}

VersionDescription BaseVersion::describe_version() const {
  return describe_tree_version(get_pack(), footer, index);
}

bool has_equal_entry(const FileTable& files, const FileTable& entry_table, const TreeEntry& entry) {
  const std::optional<size_t> index = files.find_entry(entry.get_path());
  return index &&
         get_listed_content(files, files.get_entries()[*index]) == get_listed_content(entry_table, entry);
}

Result<BaseVersion> BaseVersion::fetch(FileSystem& file_system, BaseOptions options, size_t thread_count,
                                       PackProgress& progress) {
  BaseVersion base(file_system, std::move(options));
  RANKCAST_RETURN_IF_ERROR(base.is_tree() ? base.fetch_tree()
                                          : base.fetch_plain_file(thread_count, progress));
  return base;
}

bool BaseVersion::has_other_paths(const FileTable& files) const {
  return std::ranges::any_of(index.files.get_entries(), [&](const TreeEntry& entry) {
    const std::optional<size_t> other_index = files.find_entry(entry.get_path());
    return !other_index ||
           get_content_type(files.get_entries()[*other_index].type) != get_content_type(entry.type);
  });
}

bool BaseVersion::is_confidential(const FileTable& files) const {
  return get_manifest().is_embargoed() &&
         !std::ranges::all_of(index.files.get_entries(), [&](const TreeEntry& entry) {
           return has_equal_entry(files, index.files, entry);
         });
}

Result<> BaseVersion::fetch_tree() {
  std::mutex mutex;
  std::vector<Chunk> all_chunks;
  const auto add_page = [&](std::span<const Chunk> page) {
    const std::scoped_lock lock(mutex);
    all_chunks.insert(all_chunks.end(), page.begin(), page.end());
  };
  const auto fetch_tables = [&](RemoteTree& tree, const DiskTasks::Completion& completion) {
    footer = tree.get_footer();
    plan = tree.get_plan();
    ancestors = tree.get_ancestors();
    index = tree.get_index();
    layout = tree.get_layout();
    tree.fetch_chunks(std::array{ByteRange{0, index.files.get_stream_size()}}, add_page, completion);
  };
  RANKCAST_RETURN_IF_ERROR(run_tree_step(options_, fetch_tables));
  std::ranges::sort(all_chunks, {}, [](const Chunk& chunk) { return chunk.range.offset; });
  chunks = ChunkTable(std::move(all_chunks));
  return {};
}

Result<> BaseVersion::fetch_plain_file(size_t thread_count, PackProgress& progress) {
  RANKCAST_RETURN_IF_ERROR(options_.fetch_content([this](Executor& executor) {
    return open_file_output(*file_system_, executor, options_.temporary_path);
  }));
  Result<SourceTree> file = read_source_tree(*file_system_, options_.temporary_path, thread_count, progress);
  const Result<bool> needs_packing = file.and_then(is_compressible);
  RANKCAST_RETURN_IF_ERROR(needs_packing);
  index = {.files = std::move(file->files), .file_hash = file->file_hash};
  chunks = std::move(file->chunks);
  if (*needs_packing) return {};
  std::vector<ByteRange> ranges;
  for (uint64_t offset = 0; offset < index.files.get_stream_size(); offset = ranges.back().get_end())
    ranges.push_back({offset, chunks.find_chunks({offset, kPackFrameBytes}).back().range.get_end() - offset});
  layout = make_plain_layout(options_.pack.content, ranges);
  return {};
}

Result<StreamReader> BaseVersion::fetch_ranges(std::span<const ByteRange> ranges) const {
  const auto file = file_system_->open_file(options_.temporary_path, OpenMode::kReadWriteOrCreate);
  RANKCAST_RETURN_IF_ERROR(file);
  if (is_tree() && !ranges.empty()) {
    RANKCAST_RETURN_IF_ERROR(
        run_tree_step(options_, [&](RemoteTree& tree, const DiskTasks::Completion& completion) {
          tree.fetch_stream(ranges, std::bind_front(&File::write_at, *file), completion);
        }));
  }
  return [file = *file](uint64_t offset, MutableByteSpan destination) {
    return file->read_at(offset, destination).map([](size_t /*size_bytes*/) {});
  };
}

}  // namespace rankcast
