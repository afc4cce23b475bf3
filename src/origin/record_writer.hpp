// Keeps the record files of the store equal to the records in memory. It writes through kMetadataQueue,
// repeats a write until it succeeds, and restores the copies that the disk has damaged.
#pragma once

#include <map>

#include "base/task_scope.hpp"
#include "store/store.hpp"

namespace rankcast {

class RecordWriter {
 public:
  using Callback = std::function<void()>;

  /// Restores the second copy of each of `loaded` that has only one.
  RecordWriter(const Store& store, const StoreRecords& loaded, Executor& executor);

  /// Replaces the record that has the same file name. `handle_durable` runs when the write has succeeded. The
  /// call does nothing if an equal record is written or being written.
  void write_record(const Record& record, Callback handle_durable = [] {});
  void remove_record(const Record& record);

  /// Call it when the origin has caught up; see RestoreDetector::create_witness().
  void create_witness();

  /// Runs `callback` once every write and removal that has started so far has ended.
  void run_after_writes(Callback callback);

  /// Returns whether the last write_record() with this file name has succeeded.
  [[nodiscard]] bool is_durable(const Record& record) const;

  /// Returns whether every record other than a HistoryRecord, which no vote needs, is durable.
  [[nodiscard]] bool has_only_pending_history() const;

  /// Returns whether every record other than an UploadRecord is durable.
  [[nodiscard]] bool has_only_pending_uploads() const;
  [[nodiscard]] bool has_untried_writes() const { return tried_write_count_ < write_count_; }
  [[nodiscard]] const std::string& get_last_error_message() const { return last_error_message_; }

  /// Reads all records from the device, and writes the damaged ones again.
  void repair_records();

  /// Counts the files that had no readable copy at the start, and have been neither replaced nor removed.
  [[nodiscard]] size_t get_lost_file_count() const { return lost_file_names_.size(); }

  /// Call it when the other origins have supplied whatever those files held.
  void remove_lost_files();

  /// Returns the next deadline.
  TimePoint poll(TimePoint now);

 private:
  struct PendingWrite {
    uint64_t serial_number = 0;
    Callback handle_durable;
    bool has_failed = false;
  };

  void start_write(const std::string& file_name);
  void index_stored_file(const std::string& file_name);
  [[nodiscard]] SpareUse select_spare_use(const Record& record) const;
  void rewrite_record(const Record& record);
  void remove_file(const std::string& file_name);

  const RecordFiles* files_;
  TaskScope tasks_;
  std::map<std::string, Record> records_;  ///< By file name, as are the next two.
  std::map<std::string, PendingWrite> pending_writes_;
  std::set<std::string> lost_file_names_;

  /// The name and the file name of each record on the disk that an unpublish would remove.
  std::set<std::pair<std::string, std::string>> stored_files_by_name_;
  std::string last_error_message_;
  TimePoint retry_time_ = kNoDeadline;
  uint64_t write_count_ = 0;
  uint64_t tried_write_count_ = 0;
};

/// Logs the error of a change that nobody waits for.
void log_store_error(const Result<>& result);

}  // namespace rankcast
