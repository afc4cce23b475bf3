#include "testbed/disk/restricted_file_system.hpp"

#include <algorithm>

#include "testbed/disk/simulated_disk.hpp"

namespace rankcast::testbed {

namespace {

using FilePath = std::filesystem::path;

}  // namespace

class RestrictedFileSystem::RestrictedFile final : public File {
 public:
  RestrictedFile(RestrictedFileSystem& owner, FilePath file_path, std::shared_ptr<File> base)
      : owner_(&owner), path_(std::move(file_path)), base_(std::move(base)) {}

  Result<size_t> read_at(uint64_t offset, MutableByteSpan destination) override {
    return run_hook().and_then([&] { return base_->read_at(offset, destination); });
  }
  Result<> write_at(uint64_t offset, ByteSpan source) override {
    return run_hook().and_then([&] { return base_->write_at(offset, source); });
  }
  Result<> set_size(uint64_t size_bytes) override {
    return run_hook().and_then([&] { return base_->set_size(size_bytes); });
  }
  Result<FileStatus> get_status() override {
    return base_->get_status().map(std::bind_front(&RestrictedFileSystem::restrict_status, owner_));
  }
  Result<> sync_data() override {
    return run_hook().and_then([&] { return base_->sync_data(); });
  }
  void start_writeback(uint64_t /*offset*/, uint64_t /*size_bytes*/) override {}
  void evict_cached_pages() override { base_->evict_cached_pages(); }
  Result<> set_executable(bool is_executable) override {
    return run_hook().and_then([&] { return base_->set_executable(is_executable); });
  }
  Result<bool> try_lock() override { return base_->try_lock(); }

 private:
  Result<> run_hook() { return owner_->hook ? owner_->hook(path_, path_) : Result<>(); }

  RestrictedFileSystem* owner_;
  FilePath path_;
  std::shared_ptr<File> base_;
};

std::string fold_ascii_case(std::string text) {
  std::ranges::transform(text, text.begin(), [](unsigned char byte) { return std::tolower(byte); });
  return text;
}

FilePath RestrictedFileSystem::resolve_path(const FilePath& file_path) const {
  if (!restrictions.ignores_case || !file_path.has_relative_path() ||
      base_->get_link_status(file_path).value())
    return file_path;
  const FilePath directory = resolve_path(file_path.parent_path());
  const auto names = base_->list_directory(directory).value_or(std::vector<std::string>());
  const auto name = std::ranges::find(names, fold_ascii_case(file_path.filename()), fold_ascii_case);
  return directory / (name == names.end() ? file_path.filename() : FilePath(*name));
}

Result<FilePath> RestrictedFileSystem::start_call(const FilePath& file_path) {
  if (hook) RANKCAST_RETURN_IF_ERROR(hook(file_path, file_path));
  return resolve_path(file_path);
}

Result<> RestrictedFileSystem::check_new_name(const FilePath& file_path) const {
  if (!restrictions.refuses_non_ascii_names || std::ranges::all_of(file_path.native(), isascii)) return {};
  return make_disk_error(file_path, std::errc::invalid_argument);
}

FileStatus RestrictedFileSystem::restrict_status(FileStatus status) const {
  status.is_executable = restrictions.fixed_executable_bit.value_or(status.is_executable);
  return status;
}

Result<std::shared_ptr<File>> RestrictedFileSystem::open_file(const FilePath& file_path, OpenMode mode) {
  RANKCAST_RETURN_IF_ERROR(check_new_name(file_path));
  return start_call(file_path)
      .and_then([&](const FilePath& resolved) { return base_->open_file(resolved, mode); })
      .map([&](std::shared_ptr<File> file) -> std::shared_ptr<File> {
        return std::make_shared<RestrictedFile>(*this, file_path, std::move(file));
      });
}

Result<std::optional<FileStatus>> RestrictedFileSystem::get_status(const FilePath& file_path) {
  return get_link_status(file_path);
}

Result<std::optional<FileStatus>> RestrictedFileSystem::get_link_status(const FilePath& file_path) {
  auto status = start_call(file_path).and_then(std::bind_front(&FileSystem::get_link_status, base_));
  if (status && *status) **status = restrict_status(**status);
  return status;
}

Result<std::string> RestrictedFileSystem::read_link(const FilePath& file_path) {
  return start_call(file_path).and_then(std::bind_front(&FileSystem::read_link, base_));
}

Result<> RestrictedFileSystem::create_link(const FilePath& file_path, const std::string& target) {
  if (restrictions.refuses_links) return make_disk_error(file_path, std::errc::operation_not_permitted);
  RANKCAST_RETURN_IF_ERROR(check_new_name(file_path));
  return start_call(file_path).and_then(
      [&](const FilePath& resolved) { return base_->create_link(resolved, target); });
}

std::optional<uint64_t> RestrictedFileSystem::get_free_space(const FilePath& directory) {
  return base_->get_free_space(resolve_path(directory));
}

Result<std::vector<std::string>> RestrictedFileSystem::list_directory(const FilePath& directory) {
  return start_call(directory).and_then(std::bind_front(&FileSystem::list_directory, base_));
}

Result<> RestrictedFileSystem::create_directories(const FilePath& directory) {
  RANKCAST_RETURN_IF_ERROR(check_new_name(directory));
  return start_call(directory).and_then(std::bind_front(&FileSystem::create_directories, base_));
}

Result<> RestrictedFileSystem::start_rename(const FilePath& source, const FilePath& destination) {
  if (hook) RANKCAST_RETURN_IF_ERROR(hook(source, destination));
  const auto is_isolated = [&](const FilePath& file_path) {
    return restrictions.isolated_directory &&
           file_path.native().starts_with(restrictions.isolated_directory->native() + "/");
  };
  if (is_isolated(source) != is_isolated(destination) ||
      (restrictions.refuses_renames_between_directories &&
       resolve_path(source.parent_path()) != resolve_path(destination.parent_path()))) {
    return make_disk_error(destination, std::errc::cross_device_link);
  }
  return check_new_name(destination);
}

Result<> RestrictedFileSystem::rename_file(const FilePath& source, const FilePath& destination) {
  RANKCAST_RETURN_IF_ERROR(start_rename(source, destination));
  return base_->rename_file(resolve_path(source), resolve_path(destination));
}

Result<bool> RestrictedFileSystem::rename_without_replacing(const FilePath& source,
                                                            const FilePath& destination) {
  RANKCAST_RETURN_IF_ERROR(start_rename(source, destination));
  return base_->rename_without_replacing(resolve_path(source), resolve_path(destination));
}

Result<> RestrictedFileSystem::remove_empty_directory(const FilePath& directory) {
  return start_call(directory).and_then(std::bind_front(&FileSystem::remove_empty_directory, base_));
}

Result<> RestrictedFileSystem::remove_file(const FilePath& file_path) {
  return start_call(file_path).and_then(std::bind_front(&FileSystem::remove_file, base_));
}

Result<> RestrictedFileSystem::sync_directory(const FilePath& directory) {
  return start_call(directory).and_then(std::bind_front(&FileSystem::sync_directory, base_));
}

}  // namespace rankcast::testbed
