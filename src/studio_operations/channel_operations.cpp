#include "studio_operations/channel_operations.hpp"

#include <future>

#include "io/system.hpp"

namespace rankcast {
namespace {

/// A warning must not hold up a rollback. An origin of release 3e2d03f never sends a history. The reads
/// of that query keep their timeout, because they take no longer than the vote.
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

/// An unpublish whose vote has preceded the storing of the switch cannot have seen it.
void check_switch_target(const PublisherContext& context, const ChannelPointer& pointer) {
  const RecordSet records =
      run_name_change(context, make_target_lookup_request(pointer.target, context.private_key)).records;
  if (records.is_republished_after(pointer))
    throw CommandError({ErrorCode::kNotFound, fmt::format("{} has been unpublished", pointer.target.name)});
}

/// It ignores errors, because the command can do without the result.
std::optional<ChannelChange> find_scheduled_change(const PublisherContext& context,
                                                   const std::string& channel_name) try {
  const ChannelChange change =
      list_channel_history(context.copy_without_handlers(), channel_name, kSwitchQueryTimeout).back();
  return change.is_scheduled ? std::optional(change) : std::nullopt;
} catch (const CommandError& /*error*/) {
  return std::nullopt;
}

/// Returns the records that a switch to `target` follows. A recovery takes each new record of the channel for
/// a cancellation, so the repeat of a `pending` switch adds none.
RecordSet prepare_switch(const PublisherContext& context, const std::string& channel_name,
                         const ContentReference& target, const std::optional<ChannelChange>& pending) {
  if (pending && pending->target == target &&
      pending->publisher_key == derive_public_key(context.private_key)) {
    const NameChangeOutcome read =
        run_name_change(context, make_read_request(channel_name, context.private_key));
    if (!read.pending_vote && read.records.find_current_record() &&
        read.records.get_sequence_number() + 1 == pending->version)
      return read.records;
  }
  return run_name_change(context, make_switch_cancellation_request(channel_name, get_unix_timestamp(),
                                                                   context.private_key))
      .records;
}

ChannelOutcome schedule_switch(const PublisherContext& context, const RecordSet& records,
                               const ContentReference& target, const RecordSet& target_records) {
  const std::string& channel_name = records.get_records().front()->get_name();
  const NameRecord record = make_scheduled_switch(records, target, target_records, context.private_key);
  try {
    const StoreRequestOutcome outcome =
        run_store_request(context, ScheduledSwitch{record}, kRequiredStoreCount);
    auto target_check = std::async(std::launch::async, check_switch_target, context.copy_without_handlers(),
                                   *record.get_channel_pointer());
    warn_if_switch_is_replaced(context, record);
    context.wait_for_call(target_check);
    return {record.sequence_number, *record.get_channel_pointer()->target.content_id, true, outcome.origins};
  } catch (const CommandError& error) {
    if (error.get_code() == ErrorCode::kNotFound) {
      throw CommandError({ErrorCode::kNotFound,
                          fmt::format("a concurrent unpublish of {} has cancelled the switch of {}, and any "
                                      "earlier one is cancelled too",
                                      target.name, channel_name)});
    }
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

/// What one vote of a `channel set` has seen.
struct SetAttempt {
  uint64_t timestamp = get_unix_timestamp();
  std::optional<uint64_t> first_version;  ///< Of the channel, before the first proposal.
  uint64_t hiding_version = 0;            ///< Unless it is 0, it hides whether the change has taken effect.
};

/// Returns the version that `attempt` has created, or 0 if there is none. Returns nullopt if
/// the history lacks a version that may be that one.
std::optional<uint64_t> find_own_version(const PublisherContext& context, const std::string& channel_name,
                                         const SetAttempt& attempt) try {
  uint64_t previous_version = attempt.first_version.value_or(0);
  bool has_gap = false;
  PublisherContext query_context = context;
  query_context.handle_warning = [](const std::string& /*message*/) {};
  for (const ChannelChange& change : list_channel_history(query_context, channel_name)) {
    if (change.is_scheduled || change.version <= previous_version) continue;
    if (change.timestamp == attempt.timestamp &&
        change.publisher_key == derive_public_key(context.private_key))
      return change.version;
    has_gap |= get_slot(change.version) != get_slot(previous_version) + 1;
    previous_version = change.version;
  }
  return has_gap || previous_version < attempt.hiding_version ? std::nullopt : std::optional<uint64_t>(0);
} catch (const CommandError& /*error*/) {
  return std::nullopt;
}

/// If the vote meets an unpublish of the target, this decides that unpublish, and starts again if the target
/// remains. If later changes hide the outcome of the vote, the history decides it. `has_switch` receives
/// whether the origins had a scheduled switch when they voted.
ChannelOutcome switch_channel(const PublisherContext& context, const std::string& channel_name,
                              const ContentReference& target, RecordSet target_records, bool& has_switch) {
  const auto end_time = std::chrono::steady_clock::now() + context.timeout;
  while (true) {
    SetAttempt attempt;
    NameChangeRequest request =
        make_channel_request(channel_name, target, target_records, attempt.timestamp, context.private_key);
    request.proposer_options.check_channels = [&](const RecordSet& records,
                                                  const std::set<std::string>& channel_names) {
      attempt.first_version = attempt.first_version.value_or(records.get_sequence_number());
      has_switch = channel_names.contains(channel_name);
      return Result<>{};
    };
    request.proposer_options.handle_hidden_outcome = [&](const RecordSet& records) {
      attempt.hiding_version = records.get_sequence_number();
    };
    try {
      const NameChangeOutcome outcome = run_name_change(context, request);
      return {outcome.records.get_sequence_number(), *target.content_id, false, outcome.origins};
    } catch (const CommandError& error) {
      if (attempt.hiding_version != 0) {
        const std::optional<uint64_t> version = find_own_version(context, channel_name, attempt);
        if (version > 0U) {
          const NameChangeRequest read = make_read_request(channel_name, context.private_key);
          return {*version, *target.content_id, false, run_name_change(context, read).origins};
        }
        if (!version || std::chrono::steady_clock::now() >= end_time) throw;
      } else if (error.get_code() != ErrorCode::kNotFound) {
        throw;
      }
    }
    if (attempt.hiding_version == 0)
      run_name_change(context, make_fence_request(target.name, context.private_key));
    target_records = look_up_target(context, target);
  }
}

}  // namespace

ChannelOutcome set_channel(const PublisherContext& context, const std::string& channel_name,
                           const ContentReference& target, SwitchTime switch_time) {
  auto switch_query = std::async(std::launch::async, find_scheduled_change, context, channel_name);
  const RecordSet target_records = look_up_target(context, target);
  const auto manifest = target_records.find_manifest(target);
  const std::optional<ChannelChange> pending = switch_query.get();
  const bool is_scheduled = manifest->is_embargoed() && switch_time == SwitchTime::kAtRelease;
  if (is_scheduled && context.origins.size() < kRequiredStoreCount) {
    throw CommandError(
        context.address_count < kRequiredStoreCount
            ? Error{ErrorCode::kInvalidArgument,
                    "2 origins must store the switch; repeat --origin for each origin"}
            : Error{ErrorCode::kUnavailable, "2 origins must store the switch, but DNS has resolved only 1"});
  }
  if (pending && pending->target->name != target.name)
    warn_of_cancelled_switch(context, channel_name, pending->target->name);
  if (is_scheduled) {
    return schedule_switch(context, prepare_switch(context, channel_name, get_reference(*manifest), pending),
                           target, target_records);
  }
  bool has_switch = false;
  ChannelOutcome outcome =
      switch_channel(context, channel_name, get_reference(*manifest), target_records, has_switch);
  if (has_switch && !pending) warn_of_cancelled_switch(context, channel_name, "a name under embargo");
  if (manifest->is_embargoed()) {
    context.handle_warning(
        fmt::format("{} is under embargo: the channel shows its name, and can only be preloaded until the "
                    "release; a live "
                    "channel needs --at-release",
                    target.name));
  }
  return outcome;
}

std::vector<ChannelChange> list_channel_history(const PublisherContext& context,
                                                const std::string& channel_name,
                                                Duration max_history_timeout) {
  const auto start_time = std::chrono::steady_clock::now();
  const RecordSet current = read_name(context, channel_name);
  const Duration read_duration = std::chrono::steady_clock::now() - start_time;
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
  PublisherContext history_context = context;
  history_context.timeout =
      std::min(context.timeout, std::min(context.timeout, max_history_timeout) + read_duration);
  const auto [all_replies, origins] = run_store_request(history_context, HistoryRequest{channel_name}, 1);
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
                                                 const std::string& channel_name) {
  const std::optional<ChannelChange> change = find_scheduled_change(context, channel_name);
  return change ? std::optional(change->target->name) : std::nullopt;
}

void warn_of_cancelled_switch(const PublisherContext& context, const std::string& channel_name,
                              const std::string& target_name) {
  context.handle_warning(fmt::format(
      "this cancels the switch of {} to {}; run `rankcast channel set --at-release` for the next release",
      channel_name, target_name));
}

}  // namespace rankcast
