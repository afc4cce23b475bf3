#include "update/reader/earlier_record_search.hpp"

#include <utility>

#include "base/whole_files.hpp"
#include "client/channel_state.hpp"

namespace rankcast {
namespace {

/// Of each record. A name costs a lookup, a footer and, if it has a statement, an index.
constexpr size_t kMaxRecordedNameCount = 32;

/// The file system can ignore case.
bool shares_file(const FileTable& left, const FileTable& right) {
  PathList paths;
  for (const TreeEntry& entry : right.get_entries()) paths.insert(convert_to_lower_case(entry.get_path()));
  return std::ranges::any_of(left.get_entries(), [&](const TreeEntry& entry) {
    return entry.type != EntryType::kDirectory && paths.contains(convert_to_lower_case(entry.get_path()));
  });
}

}  // namespace

void EarlierRecordSearch::identify_records(FileSystem& file_system, const std::filesystem::path& output_path,
                                           const std::string& requested_name,
                                           const std::vector<std::filesystem::path>& channel_directories) {
  const auto read_records = [=, this, &file_system] {
    provenance_ = remote_->make_provenance(requested_name);
    return list_candidates(file_system, output_path, channel_directories);
  };
  tasks_->run_task(DiskQueue::kScanAndCommit, read_records,
                   [this](TimePoint /*now*/) { look_up_next_candidate(); });
}

Result<> EarlierRecordSearch::list_candidates(FileSystem& file_system,
                                              const std::filesystem::path& output_path,
                                              const std::vector<std::filesystem::path>& channel_directories) {
  auto records = read_version_records(file_system, output_path);
  RANKCAST_RETURN_IF_ERROR(records);
  records_ = std::move(*records);
  const auto is_unidentified = [this](const VersionRecord& record) {
    return record.provenance.is_from_earlier_release && !record.provenance.statement && !is_replaced(record);
  };
  if (provenance_.statement && std::ranges::any_of(records_, is_unidentified))
    RANKCAST_RETURN_IF_ERROR(identify_cached_predecessors(file_system, output_path));
  for (const VersionRecord& record : records_) {
    if (!is_unidentified(record) ||
        (!provenance_.statement && !depends_on_earlier_targets(provenance_, record.provenance)))
      continue;
    if (provenance_.statement && shares_file(record.files, remote_->get_index().files))
      sharing_records_.insert(&record);
    const std::set<std::string>& names = record.provenance.names;
    for (auto name = std::prev(names.end(), std::min<ptrdiff_t>(std::ssize(names), kMaxRecordedNameCount));
         name != names.end(); ++name)
      candidates_.push_back({{*name}, &record});
  }
  if (std::ranges::none_of(records_, std::bind_front(depends_on_earlier_targets, provenance_),
                           &VersionRecord::provenance))
    return {};
  for (const std::filesystem::path& directory : channel_directories) {
    for (const ContentReference& target :
         load_earlier_channel_targets(file_system, directory, provenance_.requested_name))
      candidates_.push_back({target});
  }
  return {};
}

void EarlierRecordSearch::identify_table(const std::string& name, const ComponentStatement& statement,
                                         const FileTable& files) {
  const ShortHash hash = hash_file_table(files);
  for (VersionRecord& record : records_) {
    Provenance& version = record.provenance;
    if (!version.is_from_earlier_release || version.statement || version.table_hash != hash) continue;
    version.version_name = name;
    version.statement = statement;
    identified_versions_.push_back(version);
  }
}

// A predecessor need not be published any more, so it gets the statement of the fetched version.
Result<> EarlierRecordSearch::identify_cached_predecessors(FileSystem& file_system,
                                                           const std::filesystem::path& output_path) {
  ComponentStatement statement = *provenance_.statement;
  const std::vector<ShortHash> predecessors = std::exchange(statement.predecessors, {});
  const auto state_path = StateDirectory::find_checked_path(file_system, output_path);
  RANKCAST_RETURN_IF_ERROR(state_path);
  for (const auto& path : list_index_paths(file_system, *state_path)) {
    const Result<Bytes> bytes = read_whole_file(file_system, path);
    if (!bytes && bytes.error().file_cause == FileErrorCause::kDamagedData) continue;
    RANKCAST_RETURN_IF_ERROR(bytes);
    if (std::ranges::count(predecessors, identify_directory_version(*bytes).hash) == 0) continue;
    if (const auto index = parse_tree_index(*bytes)) identify_table("", statement, index->files);
  }
  return {};
}

bool EarlierRecordSearch::is_needed(const Candidate& candidate) const {
  const VersionRecord* record = candidate.record;
  if (record != nullptr && (record->provenance.statement || is_replaced(*record))) return false;
  return sharing_records_.contains(record) ||
         std::ranges::none_of(records_, std::bind_front(&EarlierRecordSearch::is_replaced, this));
}

void EarlierRecordSearch::look_up_next_candidate() {
  while (!candidates_.empty() && !is_needed(candidates_.back())) candidates_.pop_back();
  if (candidates_.empty()) {
    records_.clear();
    handler_(provenance_, identified_versions_);
    return;
  }
  const Candidate candidate = candidates_.back();
  candidates_.pop_back();
  remote_->get_rollback().look_up_content(
      candidate.version.name,
      [=, this](const std::shared_ptr<const Manifest>& content) {
        if (content && content->content_id == candidate.version.content_id.value_or(content->content_id) &&
            content->format == ContentFormat::kTree && !content->is_embargoed() && content->size_bytes > 0) {
          fetch_file_table(content, candidate.record == nullptr);
          return;
        }
        // Through a task, because a lookup must not start inside the handler of another.
        tasks_->run_task(
            DiskQueue::kScanAndCommit, [] { return Result<>(); },
            [this](TimePoint /*now*/) { look_up_next_candidate(); });
      },
      LookupKind::kRequired);
}

void EarlierRecordSearch::fetch_file_table(const std::shared_ptr<const Manifest>& content,
                                           bool is_channel_target) {
  pack_ = {.content = content, .key = content->get_release_key(), .is_optional = true};
  raw_pack_ = {.content = content, .is_raw = true, .is_optional = true};
  const auto parse_footer = [=, this](size_t /*request_index*/, ByteSpan bytes) {
    const auto footer = parse_tree_footer(bytes, pack_.content->size_bytes);
    if (!footer) return Result<>();
    statement_ = footer->statement;
    if (statement_ || is_channel_target) index_requests_ = {{&pack_, footer->index_frame}};
    return Result<>();
  };
  const auto parse_index = [=, this](size_t /*request_index*/, ByteSpan bytes) {
    const auto index = parse_tree_index(bytes);
    if (index && statement_) identify_table(content->name, *statement_, index->files);
    if (index && is_channel_target)
      provenance_.earlier_target_tables.push_back(hash_file_table(index->files));
    return Result<>();
  };
  FrameFetcher& fetcher = remote_->get_fetcher();
  fetcher.fetch_frames({{&raw_pack_, get_footer_range(content->size_bytes)}}, parse_footer,
                       [=, this, &fetcher](TimePoint /*now*/) {
                         fetcher.fetch_frames(std::exchange(index_requests_, {}), parse_index,
                                              [this](TimePoint /*now*/) { look_up_next_candidate(); });
                       });
}

}  // namespace rankcast
