#include "studio_operations/channel_operations.hpp"

#include <future>

#include "io/system.hpp"

namespace rankcast {
namespace {

/// A warning must not hold up a rollback. An origin of release 3e2d03f never sends a history.
constexpr Duration kSwitchQueryTimeout = 3s;

/// A command that has voted before the switch was stored cannot warn of it.
void warn_if_switch_is_replaced(const PublisherContext& context, const NameRecord& record) {
  const NameChangeOutcome read =
      run_name_change(context, make_read_request(record.get_name(), context.private_key));
  const RecordPointer current = read.records.find_current_record();
  if (read.pending_vote || (current && supersedes(*current, record))) {
    context.handle_warning(
        fmt::format("a concurrent change of {} may have cancelled the switch; see `rankcast channel history`",
                    record.get_name()));
  }
}

ChannelOutcome schedule_switch(const PublisherContext& context, const std::string& channel_name,
                               const ContentReference& target, const RecordSet& target_records) {
  if (context.origins.size() < kRequiredStoreCount) {
    throw CommandError(
        context.address_count < kRequiredStoreCount
            ? Error{ErrorCode::kInvalidArgument,
                    "2 origins must store the switch; repeat --origin for each origin"}
            : Error{ErrorCode::kUnavailable, "2 origins must store the switch, but DNS has resolved only 1"});
  }
  const RecordSet records =
      run_name_change(
          context, make_switch_cancellation_request(channel_name, get_unix_timestamp(), context.private_key))
          .records;
  const NameRecord record = make_scheduled_switch(records, target, target_records, context.private_key);
  try {
    const StoreRequestOutcome outcome =
        run_store_request(context, ScheduledSwitch{record}, kRequiredStoreCount);
    warn_if_switch_is_replaced(context, record);
    return {record.sequence_number, *record.get_channel_pointer()->target.content_id, true, outcome.origins};
  } catch (const CommandError& error) {
    throw CommandError(
        {error.get_code(),
         fmt::format("{}\n  the switch may still take effect, and any earlier one is cancelled; it is safe "
                     "to run the same command again",
                     error.what())});
  }
}

ChannelChange describe_change(const NameRecord& record) {
  ChannelChange change{.version = record.sequence_number, .publisher_key = record.get_publisher_key()};
  if (const ChannelPointer* pointer = record.get_channel_pointer()) change.target = pointer->target;
  const uint64_t timestamp =
      std::visit([](const auto& signed_change) { return signed_change.timestamp; }, record.change);
  if (timestamp != kScheduledSwitchTimestamp) change.timestamp = timestamp;
  return change;
}

/// Returns whether the target of the scheduled `record` is still the publication for which it was signed.
bool is_target_published(const PublisherContext& context, const NameRecord& record) {
  const ChannelPointer& pointer = *record.get_channel_pointer();
  const RecordSet records = read_name(context, pointer.target.name);
  return records.find_manifest(pointer.target) && !records.is_republished_after(pointer);
}

RecordSet look_up_target(const PublisherContext& context, const ContentReference& target) {
  return run_name_change(context, make_target_lookup_request(target, context.private_key)).records;
}

/// If the vote meets an unpublish of the target, this decides that unpublish, and starts again if the target
/// remains. `has_switch` receives whether the origins had a scheduled switch when they voted.
NameChangeOutcome switch_channel(const PublisherContext& context, const std::string& channel_name,
                                 const ContentReference& target, RecordSet target_records, bool& has_switch) {
  while (true) {
    NameChangeRequest request =
        make_channel_request(channel_name, target, target_records, get_unix_timestamp(), context.private_key);
    request.proposer_options.check_channels = [&](const RecordSet& /*records*/,
                                                  const std::set<std::string>& channel_names) {
      has_switch = channel_names.contains(channel_name);
      return Result<>{};
    };
    try {
      return run_name_change(context, request);
    } catch (const CommandError& error) {
      if (error.get_code() != ErrorCode::kNotFound) throw;
    }
    run_name_change(context, make_fence_request(target.name, context.private_key));
    target_records = look_up_target(context, target);
  }
}

}  // namespace

ChannelOutcome set_channel(const PublisherContext& context, const std::string& channel_name,
                           const ContentReference& target, SwitchTime switch_time) {
  auto switch_query = std::async(std::launch::async, find_scheduled_target, context, channel_name);
  const RecordSet target_records = look_up_target(context, target);
  const auto manifest = target_records.find_manifest(target);
  const std::optional<std::string> scheduled_name = switch_query.get();
  if (scheduled_name.value_or(target.name) != target.name)
    warn_of_cancelled_switch(context, channel_name, *scheduled_name);
  if (manifest->is_embargoed() && switch_time == SwitchTime::kAtRelease)
    return schedule_switch(context, channel_name, target, target_records);
  bool has_switch = false;
  const NameChangeOutcome outcome =
      switch_channel(context, channel_name, get_reference(*manifest), target_records, has_switch);
  if (has_switch && !scheduled_name) warn_of_cancelled_switch(context, channel_name, "a name under embargo");
  if (manifest->is_embargoed()) {
    context.handle_warning(
        fmt::format("{} is under embargo: the channel shows its name, and can only be preloaded until the "
                    "release; a live "
                    "channel needs --at-release",
                    target.name));
  }
  return {outcome.records.get_sequence_number(), manifest->content_id, false, outcome.origins};
}

std::vector<ChannelChange> list_channel_history(const PublisherContext& context,
                                                const std::string& channel_name) {
  const RecordSet current = read_name(context, channel_name);
  std::map<uint64_t, NameRecord> records;
  std::optional<NameRecord> scheduled_switch;
  const auto is_valid = [&](const NameRecord& record) {
    return record.get_name() == channel_name && has_valid_signatures(record, RecordStage::kCommitted);
  };
  const auto add_record = [&](const NameRecord& record) {
    NameRecord& stored = records.try_emplace(record.sequence_number, record).first->second;
    if (supersedes(record, stored)) stored = record;
  };
  if (current.find_channel_pointer() != nullptr) add_record(*current.find_current_record());
  const auto [all_replies, origins] = run_store_request(context, HistoryRequest{channel_name}, 1);
  for (const OriginReplies& replies : all_replies) {
    for (const NameRecord& record : replies.history) {
      if (is_valid(record)) add_record(record);
    }
    if (replies.scheduled_switch && is_valid(*replies.scheduled_switch) &&
        !current.covers_record(*replies.scheduled_switch))
      scheduled_switch = replies.scheduled_switch;
  }
  if (const std::string reason = describe_stalled_origin(origins); !reason.empty())
    context.handle_warning(fmt::format("the history may be incomplete: {}", reason));
  std::vector<ChannelChange> changes;
  changes.reserve(records.size() + 1);
  for (const auto& [version, record] : records) changes.push_back(describe_change(record));
  if (scheduled_switch && !records.contains(scheduled_switch->sequence_number) &&
      is_target_published(context, *scheduled_switch))
    changes.emplace_back(describe_change(*scheduled_switch)).is_scheduled = true;
  if (changes.empty())
    throw CommandError({ErrorCode::kNotFound, fmt::format("{} has never been a channel", channel_name)});
  return changes;
}

std::optional<std::string> find_scheduled_target(const PublisherContext& context,
                                                 const std::string& channel_name) try {
  PublisherContext query_context = context.copy_without_handlers();
  query_context.timeout = std::min(context.timeout, kSwitchQueryTimeout);
  const ChannelChange change = list_channel_history(query_context, channel_name).back();
  return change.is_scheduled ? std::optional(change.target->name) : std::nullopt;
} catch (const CommandError& /*error*/) {
  return std::nullopt;
}

void warn_of_cancelled_switch(const PublisherContext& context, const std::string& channel_name,
                              const std::string& target_name) {
  context.handle_warning(fmt::format(
      "this cancels the switch of {} to {}; run `rankcast channel set --at-release` for the next release",
      channel_name, target_name));
}

}  // namespace rankcast
