#include "names/name_lookup.hpp"

#include <utility>

namespace rankcast {
namespace {

/// Bounds the delay of a fetch whose routers cannot reach the origins.
constexpr Duration kLookupTimeout = 5s;

/// After an unanswered lookup. A router still sends a record that it has at once.
constexpr Duration kRepeatedLookupTimeout = 1s;

}  // namespace

void NameLookup::look_up_name(const std::string& name, RecordHandler handler, bool waits_for_sessions) {
  waits_for_sessions_ = waits_for_sessions;
  start_request({.operation = DirectoryOperation::kResolve, .reference = {name}});
  handler_ = std::move(handler);
  record_ = nullptr;
  is_timeout_extended_ = false;
  end_time_ = kNoDeadline;
}

void NameLookup::cancel_lookup() {
  end_request();
  handler_ = nullptr;
  has_timed_out_ = false;
}

void NameLookup::extend_timeout() {
  if (!std::exchange(is_timeout_extended_, true)) end_time_ = kNoDeadline;
}

void NameLookup::restart_lookup() {
  restart_request();
  end_time_ = kNoDeadline;
}

bool NameLookup::has_only_isolated_routers() const {
  bool has_reply = false;
  for (const auto& [face_id, path] : get_paths()) {
    if (!path.has_final_reply) continue;
    if (!path.reply || path.reply->status != DirectoryStatus::kNoRoute) return false;
    has_reply = true;
  }
  return has_reply;
}

bool NameLookup::has_only_silent_routers() const {
  return !has_responsive_path() &&
         std::ranges::none_of(get_paths(), [](const auto& item) { return item.second.has_final_reply; });
}

Result<> NameLookup::accept_rows(const DirectoryReply& reply) {
  const std::string& name = get_request().reference.name;
  for (const auto& [record, holders] : reply.rows) {
    if (record.get_name() == name && (!record_ || supersedes(record, *record_)) &&
        verify_key(record.get_publisher_key(), name) && verify_key(record.get_ordering_key(), name) &&
        has_valid_signatures(record, RecordStage::kCommitted)) {
      record_ = std::make_shared<const NameRecord>(record);
    }
  }
  return {};
}

TimePoint NameLookup::report_result(TimePoint now) {
  end_time_ = std::min(end_time_, now + (has_timed_out_ ? kRepeatedLookupTimeout : kLookupTimeout));
  const TimePoint session_deadline = waits_for_sessions_ ? get_answer_deadline() : now;
  const bool has_answer =
      (have_connected_paths_answered() && now >= session_deadline) ||
      (record_ && record_->get_manifest() != nullptr) ||
      std::ranges::any_of(get_paths(), [](const auto& item) {
        const Path& path = item.second;
        return path.has_final_reply && (path.result || path.result.error().code != ErrorCode::kUnavailable);
      });
  if (!has_answer && now < end_time_)
    return now < session_deadline ? std::min(session_deadline, end_time_) : end_time_;
  has_timed_out_ |= !has_answer;
  end_request();
  std::exchange(handler_, nullptr)(now, RecordPointer(record_));
  return now;
}

}  // namespace rankcast
