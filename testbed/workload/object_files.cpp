#include "testbed/workload/object_files.hpp"

#include "base/geometry.hpp"
#include "base/random.hpp"
#include "packer/tree_packer.hpp"
#include "update/commit/commit_log.hpp"

namespace rankcast::testbed {
namespace {

// File sizes are log-uniform, so a tree has about 130 files, or one per 500 kB if that is more.
constexpr double kMaxTreeFileBytes = 4 << 20;
constexpr double kMaxTreeFileFraction = 1.0 / 16;
constexpr double kTreeFileSizeRatio = 4096;
constexpr size_t kFilesPerDirectory = 50;

/// The bytes are incompressible, so a higher level would only cost time.
constexpr int kTreeCompressionLevel = 1;

constexpr std::string_view kStateEntryPrefix = ".rankcast";

Result<> write_object_file(FileSystem& file_system, const std::filesystem::path& path,
                           const ContentObject& object, const ObjectFile& part,
                           const std::function<void()>& handle_progress) {
  RANKCAST_RETURN_IF_ERROR(file_system.create_directories(path.parent_path()));
  const auto file = file_system.open_file(path, OpenMode::kReadWriteOrCreate);
  RANKCAST_RETURN_IF_ERROR(file);
  Bytes buffer;
  for (uint64_t offset = 0; offset < part.size_bytes; offset += kGenerationBytes) {
    handle_progress();
    buffer.resize(std::min(kGenerationBytes, part.size_bytes - offset));
    generate_object_bytes(object, part.offset + offset, buffer);
    RANKCAST_RETURN_IF_ERROR((*file)->write_at(offset, buffer));
  }
  return {};
}

Result<OutputComparison> compare_object_file(FileSystem& file_system, const std::filesystem::path& path,
                                             const ContentObject& object, const ObjectFile& part) {
  const auto file = file_system.open_file(path, OpenMode::kRead);
  if (!file) return OutputComparison::kPartial;
  Bytes buffer(std::min(kGenerationBytes, part.size_bytes + 1));
  for (uint64_t offset = 0;;) {
    const Result<size_t> size_bytes = (*file)->read_at(offset, buffer);
    RANKCAST_RETURN_IF_ERROR(size_bytes);
    if (*size_bytes == 0)
      return offset == part.size_bytes ? OutputComparison::kIdentical : OutputComparison::kPartial;
    if (offset + *size_bytes > part.size_bytes ||
        !matches_object_bytes(object, part.offset + offset, ByteSpan(buffer).first(*size_bytes)))
      return OutputComparison::kCorrupt;
    offset += *size_bytes;
  }
}

Result<OutputComparison> compare_object_tree(FileSystem& file_system, const std::filesystem::path& path,
                                             const ContentObject& object) {
  const Result<std::vector<std::string>> names = file_system.list_directory(path);
  RANKCAST_RETURN_IF_ERROR(names);
  if (std::ranges::count(*names, kUpdateMarkerName) > 0 ||
      std::ranges::all_of(*names,
                          [](const std::string& name) { return name.starts_with(kStateEntryPrefix); }))
    return OutputComparison::kMissing;
  OutputComparison worst = OutputComparison::kIdentical;
  for (const ObjectFile& part : list_tree_files(object)) {
    const Result<OutputComparison> comparison =
        compare_object_file(file_system, path / part.path, object, part);
    RANKCAST_RETURN_IF_ERROR(comparison);
    worst = std::max(worst, *comparison);
  }
  return worst;
}

}  // namespace

std::vector<ObjectFile> list_tree_files(const ContentObject& object) {
  const double max_bytes =
      std::min(kMaxTreeFileFraction * static_cast<double>(object.size_bytes), kMaxTreeFileBytes) + 1;
  Random random(~object.seed);
  std::vector<ObjectFile> files;
  for (uint64_t offset = 0; offset < object.size_bytes || files.empty(); offset += files.back().size_bytes) {
    const auto size_bytes =
        static_cast<uint64_t>(random.sample_log_uniform(max_bytes / kTreeFileSizeRatio, max_bytes));
    files.push_back({fmt::format("data-{:05}/{:02}.bin", files.size() / kFilesPerDirectory,
                                 files.size() % kFilesPerDirectory),
                     offset, std::min(size_bytes + 1, object.size_bytes - offset)});
  }
  return files;
}

Result<> write_object(FileSystem& file_system, const std::filesystem::path& path, const ContentObject& object,
                      const std::function<void()>& handle_progress) {
  if (!object.is_tree)
    return write_object_file(file_system, path, object, {.size_bytes = object.size_bytes}, handle_progress);
  for (const ObjectFile& part : list_tree_files(object))
    RANKCAST_RETURN_IF_ERROR(write_object_file(file_system, path / part.path, object, part, handle_progress));
  return {};
}

Result<uint64_t> pack_directory(FileSystem& file_system, const std::filesystem::path& path, File& output,
                                size_t thread_count) {
  PackProgress progress;
  const Result<SourceTree> source = read_source_tree(file_system, path, thread_count, progress);
  RANKCAST_RETURN_IF_ERROR(source);
  RANKCAST_RETURN_IF_ERROR(
      pack_tree(*source, {}, {.thread_count = thread_count, .compression_level = kTreeCompressionLevel},
                output, progress));
  return output.get_status().map([](const FileStatus& status) { return status.size_bytes; });
}

Result<OutputComparison> compare_output(FileSystem& file_system, const std::filesystem::path& path,
                                        const ContentObject& object) {
  const Result<std::optional<FileStatus>> status = file_system.get_status(path);
  RANKCAST_RETURN_IF_ERROR(status);
  if (!*status) return OutputComparison::kMissing;
  if ((*status)->is_directory != object.is_tree) return OutputComparison::kCorrupt;
  return object.is_tree ? compare_object_tree(file_system, path, object)
                        : compare_object_file(file_system, path, object, {.size_bytes = object.size_bytes});
}

}  // namespace rankcast::testbed
