#include "forwarder/record_file.hpp"

#include <spdlog/spdlog.h>

#include "base/whole_files.hpp"
#include "forwarder/disk_cache_format.hpp"

namespace rankcast {
namespace {

/// Each write replaces the whole file, so a series of publishes must not cause one each.
constexpr Duration kMinWriteInterval = 1s;
constexpr Duration kWriteRetryDelay = 5s;

Result<std::vector<NameRecord>> read_records(FileSystem& file_system, const std::filesystem::path& path) {
  const Result<Bytes> bytes = read_whole_file(file_system, path);
  RANKCAST_RETURN_IF_ERROR(bytes);
  if (bytes->empty()) return {};
  std::optional<std::vector<NameRecord>> records = parse_record_file(*bytes);
  if (!records) return make_error(ErrorCode::kIo, "{} is damaged or has another version", path.string());
  std::erase_if(*records, [](const NameRecord& record) {
    return !has_valid_signatures(record, RecordStage::kCommitted);
  });
  return std::move(*records);
}

}  // namespace

TimePoint RecordFile::poll(TimePoint now) {
  // The file is the last source, because any other may know that a content was withdrawn meanwhile.
  if (state_ == State::kUnread && routing_->has_exhausted_record_sources(now)) start_read();
  if (state_ == State::kBusy) return kNoDeadline;
  if (now < write_time_) return write_time_;
  write_time_ = kNoDeadline;
  if (written_revision_ != routing_->get_catalog().get_revision() &&
      (state_ == State::kCovered ||
       (routing_->is_catalog_synchronized() && routing_->has_loaded_read_quorum())))
    start_write(now);
  return kNoDeadline;
}

void RecordFile::start_read() {
  state_ = State::kBusy;
  const auto result = std::make_shared<Result<std::vector<NameRecord>>>();
  executor_->submit_task(
      0, [this, result] { *result = read_records(*file_system_, path_); },
      [this, result](TimePoint now) {
        state_ = State::kCovered;
        schedule_write(now);
        if (*result) {
          routing_->add_stored_records(**result);
        } else {
          spdlog::warn("disk cache: {}; its names are unknown until an origin is reachable",
                       result->error().message);
        }
      });
}

void RecordFile::start_write(TimePoint now) {
  state_ = State::kBusy;
  earliest_write_time_ = now + kMinWriteInterval;
  written_revision_ = routing_->get_catalog().get_revision();
  const auto result = std::make_shared<Result<>>();
  executor_->submit_task(
      0,
      [this, result, records = routing_->get_catalog().list_records()] {
        *result = replace_whole_file(*file_system_, path_, encode_record_file(records));
        if (*result) return;
        // The previous file could have the manifest of a withdrawn content.
        const bool is_removed = file_system_->remove_file(path_).has_value();
        spdlog::warn("disk cache: {}; {} is {}", result->error().message, path_.string(),
                     is_removed ? "removed" : "outdated");
      },
      [this, result](TimePoint completion_time) {
        state_ = State::kCovered;
        if (*result) return;
        written_revision_.reset();
        write_time_ = std::min(write_time_, completion_time + kWriteRetryDelay);
      });
}

}  // namespace rankcast
