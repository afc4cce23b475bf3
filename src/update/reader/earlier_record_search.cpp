#include "update/reader/earlier_record_search.hpp"

#include <utility>

#include "base/whole_files.hpp"
#include "client/channel_state.hpp"

namespace rankcast {
namespace {

/// Of each record. A name costs a lookup and a footer, once for each component.
constexpr size_t kMaxRecordedNameCount = 32;

}  // namespace

void EarlierRecordSearch::identify_records(FileSystem& file_system, const std::filesystem::path& output_path,
                                           const std::string& requested_name,
                                           const std::vector<std::filesystem::path>& channel_directories) {
  const auto list_candidates = [=, this, &file_system] {
    provenance_ = remote_->make_provenance(requested_name);
    records_ = read_version_records(file_system, output_path).value_or(std::vector<VersionRecord>());
    const bool has_own_record =
        std::ranges::any_of(records_, [this](const auto& record) { return is_replaced(record); });
    std::erase_if(records_, [this](const VersionRecord& record) {
      return !record.provenance.is_from_earlier_release || is_replaced(record);
    });
    if (records_.empty()) return Result<>();
    if (provenance_.statement) adopt_cached_predecessors(file_system, output_path);
    if (provenance_.statement && !has_own_record) add_recorded_names(records_);
    if (std::ranges::none_of(records_, std::bind_front(depends_on_earlier_targets, provenance_),
                             &VersionRecord::provenance))
      return Result<>();
    for (const std::filesystem::path& directory : channel_directories) {
      for (const ContentReference& target :
           load_earlier_channel_targets(file_system, directory, requested_name))
        candidates_.push_back({target, true});
    }
    return Result<>();
  };
  tasks_->run_task(DiskQueue::kScanAndCommit, list_candidates,
                   [this](TimePoint /*now*/) { look_up_next_candidate(); });
}

void EarlierRecordSearch::adopt_table(const FileTable& files) {
  const ShortHash hash = hash_file_table(files);
  std::vector<ShortHash>& tables = provenance_.statement->adopted_tables;
  if (tables.size() < kMaxAdoptedTableCount &&
      std::ranges::any_of(records_,
                          [&](const VersionRecord& record) { return record.provenance.table_hash == hash; }))
    tables.push_back(hash);
}

void EarlierRecordSearch::adopt_cached_predecessors(FileSystem& file_system,
                                                    const std::filesystem::path& output_path) {
  for (const auto& path :
       list_index_paths(file_system, StateDirectory::find_path(file_system, output_path))) {
    const Bytes bytes = read_whole_file(file_system, path).value_or(Bytes());
    if (std::ranges::count(provenance_.statement->predecessors, identify_directory_version(bytes).hash) > 0)
      adopt_table(parse_tree_index(bytes).value_or(TreeIndex()).files);
  }
}

void EarlierRecordSearch::add_recorded_names(std::span<const VersionRecord> records) {
  for (const VersionRecord& record : records) {
    const std::set<std::string>& names = record.provenance.names;
    for (auto name = std::prev(names.end(), std::min<ptrdiff_t>(std::ssize(names), kMaxRecordedNameCount));
         name != names.end(); ++name)
      candidates_.push_back({{*name}});
  }
}

void EarlierRecordSearch::look_up_next_candidate() {
  if (candidates_.empty() ||
      std::ranges::any_of(records_, [this](const auto& record) { return is_replaced(record); })) {
    records_.clear();
    handler_(provenance_);
    return;
  }
  const Candidate candidate = candidates_.back();
  candidates_.pop_back();
  remote_->get_rollback().look_up_content(
      candidate.version.name, [=, this](const std::shared_ptr<const Manifest>& content) {
        if (content && content->content_id == candidate.version.content_id.value_or(content->content_id) &&
            content->format == ContentFormat::kTree && !content->is_embargoed() && content->size_bytes > 0) {
          fetch_file_table(content, candidate.is_channel_target);
          return;
        }
        // Through a task, because a lookup must not start inside the handler of another.
        tasks_->run_task(
            DiskQueue::kScanAndCommit, [] { return Result<>(); },
            [this](TimePoint /*now*/) { look_up_next_candidate(); });
      });
}

void EarlierRecordSearch::fetch_file_table(const std::shared_ptr<const Manifest>& content,
                                           bool is_channel_target) {
  pack_ = {.content = content, .key = content->get_release_key(), .is_optional = true};
  raw_pack_ = {.content = content, .is_raw = true, .is_optional = true};
  const auto parse_footer = [=, this](size_t /*request_index*/, ByteSpan bytes) {
    const auto footer = parse_tree_footer(bytes, pack_.content->size_bytes);
    if (!footer) return Result<>();
    const bool has_statements = footer->statement && provenance_.statement;
    if (has_statements ? footer->statement->has_same_component(*provenance_.statement) : is_channel_target)
      index_requests_ = {{&pack_, footer->index_frame}};
    return Result<>();
  };
  const auto parse_index = [=, this](size_t /*request_index*/, ByteSpan bytes) {
    if (const auto index = parse_tree_index(bytes))
      is_channel_target ? provenance_.earlier_target_tables.push_back(hash_file_table(index->files))
                        : adopt_table(index->files);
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
