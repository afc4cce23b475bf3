#include "origin/audit_log.hpp"

#include <spdlog/spdlog.h>

namespace rankcast {
namespace {

/// A publisher sends each commit at least twice, and runs up to 32 votes at once.
constexpr size_t kRecentLineCount = 256;

std::string describe_change(const NameRecord& record) {
  if (const ChannelPointer* pointer = record.get_channel_pointer())
    return fmt::format("channel-set {} to {}", pointer->name, to_string(pointer->target));
  const Manifest* manifest = record.get_manifest();
  if (manifest == nullptr) return "unpublish " + to_string(record.get_reference());
  const std::string reference = to_string(record.get_reference());
  if (!manifest->embargo) return "publish " + reference;
  // A publisher commits an immediate release without the key, which an origin then adds.
  if (!manifest->is_embargoed() || manifest->embargo->release_time == kImmediateRelease)
    return "release " + reference;
  return fmt::format("publish {} {}", reference, describe_embargo(*manifest->embargo));
}

std::string format_line(std::string_view actor, const NameRecord& record) {
  return fmt::format("audit: {}, record {}: {}", actor, record.sequence_number, describe_change(record));
}

}  // namespace

void log_stored_change(const NameRecord& record) {
  if (!is_internal_name(record.get_name()))
    spdlog::info("{}", format_line("key " + format_hex(record.get_ordering_key().bytes), record));
}

std::string describe_request(const FaceInfo& publisher, const NameRecord& record) {
  return format_line(
      fmt::format("identity {} at {}", publisher.remote_certificate->name, publisher.path.remote.to_string()),
      record);
}

VoteResultSender CommitAuditLog::log_when_granted(const FaceInfo& publisher, const NameRecord& record,
                                                  VoteResultSender send_result) {
  if (is_internal_name(record.get_name())) return send_result;
  const std::string line = describe_request(publisher, record);
  return [this, line, send_result = std::move(send_result)](const VoteResult& result) {
    if (result.outcome == VoteOutcome::kGranted && std::ranges::count(recent_lines_, line) == 0) {
      spdlog::info("{}", line);
      recent_lines_.push_back(line);
      if (recent_lines_.size() > kRecentLineCount) recent_lines_.pop_front();
    }
    send_result(result);
  };
}

}  // namespace rankcast
