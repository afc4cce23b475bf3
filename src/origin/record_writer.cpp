#include "origin/record_writer.hpp"

#include <spdlog/spdlog.h>

#include <utility>

#include "origin/executor_queues.hpp"

namespace rankcast {
namespace {

constexpr Duration kWriteRetryDelay = 1s;

/// Returns the name whose unpublish would remove `record`, or nullptr.
const std::string* find_published_name(const Record& record) {
  if (const auto* upload = std::get_if<UploadRecord>(&record)) return &upload->manifest.name;
  const auto* committed = std::get_if<CommittedRecord>(&record);
  return committed == nullptr || std::holds_alternative<Tombstone>(committed->record.change)
             ? nullptr
             : &committed->record.get_name();
}

/// Returns the tombstone that `record` commits or proposes, or nullptr.
const NameRecord* find_tombstone(const Record& record) {
  const NameRecord* name_record = nullptr;
  if (const auto* vote = std::get_if<Vote>(&record)) name_record = &vote->proposal;
  if (const auto* committed = std::get_if<CommittedRecord>(&record)) name_record = &committed->record;
  return name_record != nullptr && std::holds_alternative<Tombstone>(name_record->change) ? name_record
                                                                                          : nullptr;
}

}  // namespace

void log_store_error(const Result<>& result) {
  if (!result) spdlog::error("store update failed: {}", result.error().message);
}

RecordWriter::RecordWriter(const Store& store, const StoreRecords& loaded, Executor& executor)
    : files_(&store.get_record_files()), tasks_(executor) {
  for (const auto& [file_name, error] : loaded.lost_files) {
    spdlog::error("both copies of a record are unreadable, so the other origins must supply it: {}",
                  error.message);
    lost_file_names_.insert(file_name);
  }
  for (const auto& [record, has_both_copies] : loaded.records) {
    records_[get_record_file_name(record)] = record;
    index_stored_file(get_record_file_name(record));
    if (!has_both_copies) rewrite_record(record);
  }
}

void RecordWriter::write_record(const Record& record, Callback handle_durable) {
  const std::string file_name = get_record_file_name(record);
  const auto [stored, is_new] = records_.try_emplace(file_name, record);
  if (!is_new && std::exchange(stored->second, record) == record) return;
  lost_file_names_.erase(file_name);
  pending_writes_[file_name] = {++write_count_, std::move(handle_durable)};
  start_write(file_name);
}

void RecordWriter::start_write(const std::string& file_name) {
  tasks_.submit_task(
      kMetadataQueue,
      [files = files_, record = records_.at(file_name),
       spare_use = select_spare_use(records_.at(file_name))] {
        return files->write_record(record, spare_use);
      },
      [this, file_name, write = pending_writes_.at(file_name)](TimePoint now, const Result<>& result) {
        tried_write_count_ = std::max(tried_write_count_, write.serial_number);
        const auto pending = pending_writes_.find(file_name);
        const bool is_latest =
            pending != pending_writes_.end() && pending->second.serial_number == write.serial_number;
        if (result) {
          if (is_latest) pending_writes_.erase(pending);
          index_stored_file(file_name);
          write.handle_durable();
        } else if (is_latest) {
          pending->second.has_failed = true;
          retry_time_ = std::min(retry_time_, now + kWriteRetryDelay);
          if (std::exchange(last_error_message_, result.error().message) != result.error().message)
            log_store_error(result);
        }
      });
}

void RecordWriter::index_stored_file(const std::string& file_name) {
  const auto stored = records_.find(file_name);
  if (const std::string* name = stored == records_.end() ? nullptr : find_published_name(stored->second))
    stored_files_by_name_.emplace(*name, file_name);
}

SpareUse RecordWriter::select_spare_use(const Record& record) const {
  const NameRecord* tombstone = find_tombstone(record);
  if (tombstone == nullptr) return SpareUse::kAllowed;
  const auto stored = stored_files_by_name_.lower_bound({tombstone->get_name(), {}});
  return stored != stored_files_by_name_.end() && stored->first == tombstone->get_name()
             ? SpareUse::kUnlimited
             : SpareUse::kAllowed;
}

void RecordWriter::rewrite_record(const Record& record) {
  tasks_.submit_task(
      kMetadataQueue, [files = files_, record] { return files->write_record(record, SpareUse::kForbidden); },
      [](TimePoint /*now*/, const Result<>& result) { log_store_error(result); });
}

void RecordWriter::remove_record(const Record& record) { remove_file(get_record_file_name(record)); }

void RecordWriter::remove_lost_files() {
  for (const std::string& file_name : std::exchange(lost_file_names_, {})) remove_file(file_name);
}

void RecordWriter::remove_file(const std::string& file_name) {
  if (const auto node = records_.extract(file_name)) {
    if (const std::string* name = find_published_name(node.mapped()))
      stored_files_by_name_.erase({*name, file_name});
  }
  pending_writes_.erase(file_name);
  tasks_.submit_task(
      kMetadataQueue, [files = files_, file_name] { return files->remove_record(file_name); },
      [](TimePoint /*now*/, const Result<>& result) { log_store_error(result); });
}

void RecordWriter::create_witness() {
  tasks_.submit_task(
      kMetadataQueue,
      [files = files_] {
        files->create_witness();
        return true;
      },
      [](TimePoint /*now*/, bool /*result*/) {});
}

void RecordWriter::run_after_writes(Callback callback) {
  tasks_.submit_task(
      kMetadataQueue, [] { return true; },
      [callback = std::move(callback)](TimePoint /*now*/, bool /*result*/) { callback(); });
}

bool RecordWriter::is_durable(const Record& record) const {
  const std::string file_name = get_record_file_name(record);
  return records_.contains(file_name) && !pending_writes_.contains(file_name);
}

bool RecordWriter::has_only_pending_history() const {
  return std::ranges::all_of(pending_writes_, [this](const auto& write) {
    return std::holds_alternative<HistoryRecord>(records_.at(write.first));
  });
}

bool RecordWriter::has_only_pending_uploads() const {
  return std::ranges::all_of(pending_writes_, [this](const auto& write) {
    return std::holds_alternative<UploadRecord>(records_.at(write.first));
  });
}

void RecordWriter::repair_records() {
  tasks_.submit_task(
      kScrubQueue, [files = files_] { return files->load_records(); },
      [this](TimePoint /*now*/, const Result<StoreRecords>& loaded) {
        log_store_error(loaded.map([this](const StoreRecords& on_disk) {
          auto damaged_records = records_;
          for (const auto& [record, has_both_copies] : on_disk.records) {
            const auto expected = damaged_records.find(get_record_file_name(record));
            if (has_both_copies && expected != damaged_records.end() && expected->second == record)
              damaged_records.erase(expected);
          }
          for (const auto& [file_name, record] : damaged_records) rewrite_record(record);
        }));
      });
}

TimePoint RecordWriter::poll(TimePoint now) {
  if (now < retry_time_) return retry_time_;
  retry_time_ = kNoDeadline;
  for (auto& [file_name, pending] : pending_writes_) {
    if (std::exchange(pending.has_failed, false)) start_write(file_name);
  }
  return retry_time_;
}

}  // namespace rankcast
