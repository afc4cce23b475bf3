#include "update/preload/preload_store.hpp"

#include <charconv>

#include "base/whole_files.hpp"
#include "content/name_record.hpp"

namespace rankcast {
namespace {

constexpr const char* kVersionExtension = ".version";

/// It holds the name of the version.
constexpr const char* kNameFileName = "name";
constexpr const char* kRequestedNameFileName = "requested-name";

/// It holds the version, a space and the number, because an earlier release replaces only the file `name`.
constexpr const char* kSequenceFileName = "sequence-number";

/// It holds the version, a space and the name of its component.
constexpr const char* kComponentFileName = "component";

}  // namespace

bool PreloadSource::is_replaced_by(const NameRecord& record) const {
  return version.content_id && !record.has_content(*version.content_id) &&
         record.sequence_number >= sequence_number;
}

void OpenPreloadFiles::add_file(std::shared_ptr<PreloadFile> file) {
  const std::scoped_lock lock(mutex_);
  files_.push_back(std::move(file));
  if (files_.size() > kMaxFileCount) files_.pop_front();
}

void OpenPreloadFiles::close_files() {
  const std::scoped_lock lock(mutex_);
  files_.clear();
}

std::vector<std::filesystem::path> PreloadStore::list_files() const {
  std::vector<std::filesystem::path> paths;
  for (const std::string& file_name :
       file_system_->list_directory(directory_).value_or(std::vector<std::string>()))
    paths.push_back(directory_ / file_name);
  return paths;
}

std::filesystem::path PreloadStore::get_path(const ContentId& content_id) const {
  return directory_ / (to_string(content_id) +
                       (content_id == source_.version.content_id ? kVersionExtension : ".referenced"));
}

// Its stem is no content ID.
std::filesystem::path PreloadStore::get_table_path(const ContentId& content_id) const {
  return directory_ / ("slots-" + to_string(content_id));
}

bool PreloadStore::may_allocate_holes() const {
  return file_system_->get_volume_traits(directory_).may_lack_modes;
}

std::shared_ptr<PreloadFile> PreloadStore::open_content(const ContentId& content_id) const {
  const auto content = files_.find(content_id);
  if (content == files_.end()) return nullptr;
  if (auto file = content->second.file.lock()) return file;
  const auto data = file_system_->open_file(content->second.path, OpenMode::kRead);
  if (!data) return nullptr;
  const auto table = file_system_->open_file(get_table_path(content_id), OpenMode::kRead);
  auto file = std::make_shared<PreloadFile>(*data, table ? *table : nullptr);
  content->second.file = file;
  open_files_->add_file(file);
  return file;
}

std::shared_ptr<PreloadFile> PreloadStore::find_file(const ContentId& content_id) const {
  const std::scoped_lock lock(mutex_);
  return open_content(content_id);
}

bool PreloadStore::has_content(const ContentId& content_id) const {
  const std::scoped_lock lock(mutex_);
  return files_.contains(content_id);
}

void PreloadStore::open_existing_contents() {
  const std::scoped_lock lock(mutex_);
  source_ = {};
  files_.clear();
  open_files_->close_files();
  earlier_ids_.clear();
  for (const std::filesystem::path& path : list_files()) {
    const Result<ContentId> content_id = parse_content_id(path.stem().string());
    if (!content_id) continue;
    files_[*content_id] = {path};
    earlier_ids_.insert(*content_id);
    if (path.extension() == kVersionExtension) source_.version.content_id = *content_id;
  }
  if (files_.empty()) return;
  const auto read_text = [this](const char* file_name) {
    return std::string(
        as_string_view(read_whole_file(*file_system_, directory_ / file_name).value_or(Bytes())));
  };
  const auto reference = parse_content_reference(read_text(kNameFileName));
  if (reference && reference->content_id == source_.version.content_id) source_.version = *reference;
  source_.requested_name = read_text(kRequestedNameFileName);
  const std::string prefix = to_string(source_.version) + " ";
  if (const std::string text = read_text(kComponentFileName); text.starts_with(prefix))
    source_.component_name = text.substr(prefix.size());
  if (const std::string text = read_text(kSequenceFileName); text.starts_with(prefix)) {
    const std::string_view digits = std::string_view(text).substr(prefix.size());
    std::from_chars(digits.begin(), digits.end(), source_.sequence_number);
  }
}

Result<> PreloadStore::open_for_writing(const ContentId& content_id) {
  const auto file =
      file_system_->open_replacement_file(get_path(content_id), OpenMode::kReadWriteOrCreate, {});
  RANKCAST_RETURN_IF_ERROR(file);
  const std::filesystem::path table_path = get_table_path(content_id);
  Result<std::shared_ptr<File>> table = nullptr;
  if (file_system_->get_link_status(table_path).value_or(std::nullopt) ||
      (may_allocate_holes() && (*file)->get_status().value_or(FileStatus()).size_bytes == 0))
    table = file_system_->open_replacement_file(table_path, OpenMode::kReadWriteOrCreate, {});
  RANKCAST_RETURN_IF_ERROR(table);
  const auto written_file = std::make_shared<PreloadFile>(*file, *table);
  files_[content_id] = {get_path(content_id), written_file, written_file};
  return {};
}

Result<> PreloadStore::begin_version(const PreloadSource& source) {
  const std::scoped_lock lock(mutex_);
  source_ = source;
  files_.clear();
  open_files_->close_files();
  earlier_ids_.clear();
  saved_ids_.clear();
  RANKCAST_RETURN_IF_ERROR(file_system_->create_directories(directory_));
  for (const std::filesystem::path& path : list_files()) {
    const Result<ContentId> content_id = parse_content_id(path.stem().string());
    if (!content_id) continue;
    if (path != get_path(*content_id))
      RANKCAST_RETURN_IF_ERROR(file_system_->rename_file(path, get_path(*content_id)));
    RANKCAST_RETURN_IF_ERROR(open_for_writing(*content_id));
    earlier_ids_.insert(*content_id);
  }
  RANKCAST_RETURN_IF_ERROR(open_for_writing(*source.version.content_id));
  RANKCAST_RETURN_IF_ERROR(replace_whole_file(*file_system_, directory_ / kRequestedNameFileName,
                                              as_byte_span(source.requested_name)));
  RANKCAST_RETURN_IF_ERROR(replace_whole_file(
      *file_system_, directory_ / kSequenceFileName,
      as_byte_span(fmt::format("{} {}", to_string(source.version), source.sequence_number))));
  RANKCAST_RETURN_IF_ERROR(write_component_name());
  return replace_whole_file(*file_system_, directory_ / kNameFileName,
                            as_byte_span(to_string(source_.version)));
}

Result<> PreloadStore::write_component_name() {
  if (source_.component_name.empty()) return {};
  return replace_whole_file(
      *file_system_, directory_ / kComponentFileName,
      as_byte_span(fmt::format("{} {}", to_string(source_.version), source_.component_name)));
}

Result<> PreloadStore::set_component_name(const std::string& component_name) {
  const std::scoped_lock lock(mutex_);
  source_.component_name = component_name;
  return write_component_name();
}

Result<> PreloadStore::restore_version(const PreloadSource& source) {
  {
    const std::scoped_lock lock(mutex_);
    saved_ids_.insert(*source_.version.content_id);
    for (const ContentId& content_id : saved_ids_) {
      if (!earlier_ids_.contains(content_id)) RANKCAST_RETURN_IF_ERROR(remove_content(content_id));
    }
  }
  return begin_version(source);
}

Result<> PreloadStore::remove_content(const ContentId& content_id) {
  files_.erase(content_id);
  RANKCAST_RETURN_IF_ERROR(file_system_->remove_file(get_path(content_id)));
  return file_system_->remove_file(get_table_path(content_id));
}

std::vector<ContentId> PreloadStore::list_unused_contents(const std::set<ContentId>& content_ids) const {
  std::vector<ContentId> unused_ids;
  std::ranges::copy_if(earlier_ids_, std::back_inserter(unused_ids), [&](const ContentId& content_id) {
    return files_.contains(content_id) && !content_ids.contains(content_id) &&
           !saved_ids_.contains(content_id) && content_id != source_.version.content_id;
  });
  return unused_ids;
}

uint64_t PreloadStore::count_unused_bytes(const std::set<ContentId>& content_ids) const {
  const bool counts_holes = may_allocate_holes();
  uint64_t unused_bytes = 0;
  const std::scoped_lock lock(mutex_);
  for (const ContentId& content_id : list_unused_contents(content_ids)) {
    if (const auto file = open_content(content_id)) unused_bytes += file->count_stored_bytes(counts_holes);
  }
  return unused_bytes;
}

Result<> PreloadStore::remove_unused_contents(const std::set<ContentId>& content_ids) {
  const std::scoped_lock lock(mutex_);
  for (const ContentId& content_id : list_unused_contents(content_ids))
    RANKCAST_RETURN_IF_ERROR(remove_content(content_id));
  return {};
}

bool PreloadStore::has_earlier_content(const ContentId& content_id) const {
  const std::scoped_lock lock(mutex_);
  return earlier_ids_.contains(content_id);
}

PreloadSource PreloadStore::get_source() const {
  const std::scoped_lock lock(mutex_);
  return source_;
}

Result<> PreloadStore::check_free_space(uint64_t missing_bytes, std::span<const VolumeSpace> installation,
                                        uint64_t removable_bytes) const {
  const uint64_t device =
      file_system_->get_status(directory_).value_or(std::nullopt).value_or(FileStatus()).file_id.first;
  uint64_t installation_bytes = 0;
  for (const VolumeSpace& volume : installation) {
    if (volume.directory.empty() || volume.device == device) {
      installation_bytes += volume.required_bytes;
    } else {
      RANKCAST_RETURN_IF_ERROR(check_volume_space(*file_system_, {&volume, 1}));
    }
  }
  const std::optional<uint64_t> free_bytes = file_system_->get_free_space(directory_);
  if (!free_bytes || missing_bytes + installation_bytes <= *free_bytes + removable_bytes) return {};
  return make_error(
      ErrorCode::kIo,
      "the preload needs {} bytes in {} and its installation at least {} more, but only {} are free",
      missing_bytes, directory_.string(), installation_bytes, *free_bytes + removable_bytes);
}

uint64_t PreloadStore::count_stored_bytes() const {
  const bool counts_holes = may_allocate_holes();
  uint64_t stored_bytes = 0;
  const std::scoped_lock lock(mutex_);
  for (const auto& [content_id, content] : files_) {
    if (const auto file = open_content(content_id)) stored_bytes += file->count_stored_bytes(counts_holes);
  }
  return stored_bytes;
}

bool PreloadStore::shrink_largest_file(uint64_t size_bytes) {
  const std::scoped_lock lock(mutex_);
  std::pair<uint64_t, std::filesystem::path> largest;
  for (const std::filesystem::path& path : list_files()) {
    const FileStatus status =
        file_system_->get_link_status(path).value_or(std::nullopt).value_or(FileStatus());
    if (parse_content_id(path.stem().string())) largest = std::max(largest, {status.size_bytes, path});
  }
  return largest.first > 0 &&
         file_system_->open_replacement_file(largest.second, OpenMode::kReadWrite, {})
             .and_then([&](const auto& file) {
               return file->set_size(largest.first - std::min(largest.first, size_bytes)).and_then([&] {
                 return file->sync_data();
               });
             });
}

bool PreloadStore::has_generation(const GenerationKey& key) const {
  const std::shared_ptr<PreloadFile> file = find_file(key.content_id);
  return file && file->has_generation(key.index);
}

std::shared_ptr<const Generation> PreloadStore::read_generation(const GenerationKey& key,
                                                                size_t size_bytes) const {
  const std::shared_ptr<PreloadFile> file = find_file(key.content_id);
  return file ? file->read_generation(key, size_bytes) : nullptr;
}

Result<> PreloadStore::save_generation(const GenerationKey& key, ByteSpan bytes) {
  if (const std::scoped_lock lock(mutex_); saved_ids_.insert(key.content_id).second)
    RANKCAST_RETURN_IF_ERROR(open_for_writing(key.content_id));
  if (read_generation(key, bytes.size())) return {};
  const std::shared_ptr<PreloadFile> file = find_file(key.content_id);
  if (!file) return make_error(ErrorCode::kIo, "cannot create a file in {}", directory_.string());
  return file->write_generation(key, bytes);
}

Result<> PreloadStore::sync_files() const {
  const std::filesystem::path parent = directory_.parent_path();
  std::vector<std::filesystem::path> paths{directory_, parent, parent.parent_path()};
  {
    const std::scoped_lock lock(mutex_);
    for (const auto& [content_id, content] : files_) {
      paths.push_back(get_path(content_id));
      if (content.written_file && content.written_file->has_table())
        paths.push_back(get_table_path(content_id));
    }
  }
  return file_system_->sync_paths(paths.size(), [&](size_t index) { return paths[index]; });
}

void PreloadStore::close_files() {
  const std::scoped_lock lock(mutex_);
  files_.clear();
  open_files_->close_files();
}

void PreloadStore::remove_files() {
  const std::scoped_lock lock(mutex_);
  files_.clear();
  open_files_->close_files();
  earlier_ids_.clear();
  for (const std::filesystem::path& path : list_files()) std::ignore = file_system_->remove_file(path);
  if (!file_system_->remove_file(directory_)) return;
  std::ignore = file_system_->sync_directory(directory_.parent_path());
  std::ignore = file_system_->remove_file(directory_.parent_path());
}

}  // namespace rankcast
