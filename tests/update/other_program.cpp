#include "tests/update/other_program.hpp"

#include "update/commit/commit_log.hpp"

namespace rankcast {
namespace {

constexpr std::array<std::string_view, 4> kChangedRoots{"/games/output/", "/games/output.rankcast/root/",
                                                        "/games/output.rankcast/staging/",
                                                        "/games/output.rankcast/backup/"};

}  // namespace

bool is_client_path(std::string_view path) {
  return path.find(kReservedPathPrefix) != std::string_view::npos;
}

OtherProgram::OtherProgram(testbed::SimulatedFileSystem& disk,
                           const testbed::RestrictedFileSystem& file_system, const Snapshot& entries,
                           uint64_t seed)
    : disk_(&disk), file_system_(&file_system), random_(seed) {
  for (const auto& [path, entry] : entries) {
    if (!std::ranges::all_of(path, isascii)) continue;
    new_paths_.push_back(entry.type == EntryType::kDirectory ? std::filesystem::path(path) / "save" : "save");
    if (!path.empty()) new_paths_.push_back(path);
  }
}

std::filesystem::path OtherProgram::choose_path() {
  const std::filesystem::path root =
      kChangedRoots[random_.sample_below(2) == 0 ? 0 : 2 + random_.sample_below(2)];
  const Snapshot entries = read_snapshot(*disk_, root);
  if (entries.size() < 2 || random_.sample_below(3) == 0)
    return root / new_paths_[random_.sample_below(new_paths_.size())];
  return root / std::next(entries.begin(), 1 + random_.sample_below(entries.size() - 1))->first;
}

void OtherProgram::change_file(const std::filesystem::path& next_path) {
  const auto find_root = [](const std::filesystem::path& path) {
    return std::ranges::find_if(kChangedRoots,
                                [&](std::string_view root) { return path.native().starts_with(root); });
  };
  const bool uses_next_path = find_root(next_path) != kChangedRoots.end() && random_.sample_below(3) > 0;
  const std::filesystem::path path = file_system_->resolve_path(uses_next_path ? next_path : choose_path());
  const std::optional<FileStatus> status = disk_->get_link_status(path).value();
  if (!disk_->list_directory(path.parent_path()) || (status && status->is_directory) || !path.has_filename())
    return;

  // A forged marker is indistinguishable from that of an earlier release, which has no log.
  if (!status && path.filename() == kUpdateMarkerName) return;

  if (status) user_files.erase(*destroyed_contents.insert(read_snapshot(*disk_, path).at("").bytes));
  const bool removes = status && random_.sample_below(3) == 0;
  if (removes || (status && (status->is_symbolic_link || random_.sample_below(3) == 0))) {
    ASSERT_TRUE(disk_->remove_file(path) && disk_->sync_directory(path.parent_path()));
  }
  // It keeps the size of a listed file, so that only the bytes and the time show the change.
  std::string bytes = fmt::format("{}{} ", kForeignPrefix, ++write_count_);
  bytes.resize(std::max<size_t>(bytes.size(), status ? status->size_bytes : 0), '.');
  const Result<> result = removes ? Result<>() : disk_->write_file(path, as_byte_span(bytes));
  ASSERT_TRUE(result) << result.error().message << " at " << path << trace;

  ++change_count;
  trace += fmt::format("\n  the other program {} {}", removes ? "removes" : "writes", path.native());
  const auto* const root = find_root(path);
  const std::string relative_path = path.native().substr(root->size());
  if (root >= &kChangedRoots[2] || is_client_path(relative_path)) return;
  changed_paths.insert(testbed::fold_ascii_case(relative_path));
  if (root == kChangedRoots.begin() && !removes) user_files[bytes] = path;
}

}  // namespace rankcast
