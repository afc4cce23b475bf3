#include "origin_client/name_changes.hpp"

#include "content/migrated_records.hpp"

namespace rankcast {
namespace {

bool was_never_published(const RecordSet& records) {
  const RecordPointer record = records.find_current_record();
  return !record || record->get_reference().content_id == kNoContentId;
}

Result<NameChange> choose_withdrawal(const ContentReference& reference, uint64_t timestamp,
                                     const PrivateKey& private_key, const RecordSet& records) {
  if (was_never_published(records))
    return make_tombstone({reference.name, kNoContentId}, timestamp, private_key);
  const bool is_repeated =
      !records.is_published() && std::ranges::any_of(records.get_records(), [&](const RecordPointer& record) {
        return !reference.content_id || record->get_reference() == reference;
      });
  if (!records.find_manifest(reference) && !is_repeated)
    return make_error(ErrorCode::kNotFound, "{} is not published", to_string(reference));
  return find_remaining_manifest(records, reference).map([&](const auto& manifest) {
    return manifest ? NameChange(*manifest) : make_tombstone(reference, timestamp, private_key);
  });
}

Result<Manifest> find_published_manifest(const ContentReference& reference, const RecordSet& records) {
  if (const auto manifest = records.find_manifest(reference); manifest && !manifest->is_alias())
    return *manifest;
  if (const ChannelPointer* pointer = records.find_channel_pointer()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} is a channel; name a published content, such as its target {}", reference.name,
                      pointer->target.name);
  }
  return make_error(ErrorCode::kNotFound, "{} is not published", to_string(reference));
}

ChannelPointer make_channel_pointer(const std::string& channel_name, const ContentReference& target,
                                    const RecordSet& target_records, uint64_t timestamp,
                                    const PrivateKey& private_key) {
  return sign_channel_pointer({.name = channel_name,
                               .target = get_reference(*target_records.find_manifest(target)),
                               .target_sequence_number = target_records.get_sequence_number(),
                               .timestamp = timestamp},
                              private_key);
}

tl::unexpected<Error> make_not_a_channel_error(const std::string& name) {
  return make_error(ErrorCode::kConflict,
                    "{} is a published name, not a channel; choose another name, or unpublish this one first",
                    name);
}

Result<> check_schedulable(const Manifest& manifest, std::optional<uint64_t> release_time) {
  if (manifest.is_embargoed() || release_time == kImmediateRelease) return {};
  return make_error(ErrorCode::kConflict, "cannot schedule the release of {}: it is already public",
                    manifest.name);
}

/// Returns whether one publication is under embargo in both sets, with different release times.
bool is_rescheduled(const ContentReference& reference, const RecordSet& earlier, const RecordSet& later) {
  const auto before = earlier.find_manifest(reference);
  const auto after = later.find_manifest(reference);
  return before && after && before->is_embargoed() && after->is_embargoed() &&
         get_epoch(earlier.get_sequence_number()) == get_epoch(later.get_sequence_number()) &&
         before->embargo->release_time != after->embargo->release_time;
}

}  // namespace

Result<> check_no_switch(const std::string& name, const RecordSet& /*records*/,
                         const std::set<std::string>& channel_names) {
  if (!channel_names.contains(name)) return {};
  return make_error(ErrorCode::kConflict,
                    "it is a channel with a scheduled switch; publish under another name");
}

NameChangeRequest make_unpublish_request(const ContentReference& reference, uint64_t timestamp,
                                         const PrivateKey& private_key) {
  const auto is_unknown_name = std::make_shared<bool>();
  const auto choose_change = [=](const RecordSet& records) {
    *is_unknown_name = was_never_published(records);
    return choose_withdrawal(reference, timestamp, private_key, records);
  };
  const auto check_result = [=](const RecordSet& /*records*/) -> Result<> {
    if (*is_unknown_name)
      return make_error(ErrorCode::kNotFound, "{} is not published", to_string(reference));
    return {};
  };
  return {"unpublish " + to_string(reference),
          {.name = reference.name,
           .private_key = private_key,
           .choose_change = choose_change,
           .is_withdrawal = !reference.content_id},
          check_result};
}

NameChangeRequest make_alias_removal_request(const Manifest& alias, uint64_t timestamp,
                                             const PrivateKey& private_key) {
  const auto choose_change = [=](const RecordSet& records) -> Result<NameChange> {
    if (const auto current = records.find_manifest({alias.name});
        current && (current->timestamp != alias.timestamp || current->content_id != alias.content_id))
      return *current;
    return make_tombstone({alias.name}, timestamp, private_key);
  };
  return {"unpublish " + alias.name,
          {.name = alias.name,
           .private_key = private_key,
           .choose_change = choose_change,
           .is_withdrawal = true}};
}

NameChangeRequest make_signing_request(const Manifest& manifest, uint64_t timestamp,
                                       const PrivateKey& private_key) {
  const auto choose_change = [=](const RecordSet& records) -> Result<NameChange> {
    const auto current = records.find_manifest(get_reference(manifest));
    if (!current) return make_error(ErrorCode::kNotFound, "{} is not published", manifest.name);
    Manifest copy = *current;
    if (copy.timestamp == manifest.timestamp) copy.timestamp = timestamp;
    return sign_manifest(std::move(copy), private_key);
  };
  return {"sign " + manifest.name,
          {.name = manifest.name, .private_key = private_key, .choose_change = choose_change}};
}

NameChangeRequest make_fence_request(const std::string& name, const PrivateKey& private_key) {
  return {"cancel the unfinished publish of " + name,
          {.name = name,
           .private_key = private_key,
           .choose_change = std::bind_front(make_neutral_change, name, private_key),
           .is_withdrawal = true}};
}

NameChangeRequest make_read_request(const std::string& name, const PrivateKey& private_key) {
  return {"look up " + name, {.name = name, .private_key = private_key}};
}

NameChangeRequest make_lookup_request(const std::string& name, const PrivateKey& private_key) {
  NameChangeRequest request = make_read_request(name, private_key);
  request.proposer_options.must_complete_vote = [](const NameRecord& /*proposal*/,
                                                   const RecordSet& /*records*/) { return true; };
  return request;
}

NameChangeRequest make_target_lookup_request(const ContentReference& target, const PrivateKey& private_key) {
  NameChangeRequest request = make_read_request(target.name, private_key);
  request.proposer_options.must_complete_vote = [](const NameRecord& proposal, const RecordSet& records) {
    return proposal.get_manifest() != nullptr ? !records.find_manifest(proposal.get_reference())
                                              : records.is_published();
  };
  request.check_result = [target](const RecordSet& records) -> Result<> {
    RANKCAST_RETURN_IF_ERROR(find_published_manifest(target, records));
    return {};
  };
  return request;
}

NameChangeRequest make_channel_request(const std::string& channel_name, const ContentReference& target,
                                       const RecordSet& target_records, uint64_t timestamp,
                                       const PrivateKey& private_key) {
  const ChannelPointer pointer =
      make_channel_pointer(channel_name, target, target_records, timestamp, private_key);
  const auto choose_change = [pointer](const RecordSet& records) -> Result<NameChange> {
    if (!records.is_published() && pointer.name != pointer.target.name) return pointer;
    return make_not_a_channel_error(pointer.name);
  };
  return {"set the channel " + channel_name,
          {.name = channel_name,
           .private_key = private_key,
           .choose_change = choose_change,
           .is_channel_set = true}};
}

NameChangeRequest make_switch_cancellation_request(const std::string& channel_name, uint64_t timestamp,
                                                   const PrivateKey& private_key) {
  const auto choose_change = [=](const RecordSet& records) -> Result<NameChange> {
    if (records.is_published()) return make_not_a_channel_error(channel_name);
    // A timestamp of its own lets the record supersede a switch that has the same sequence number.
    const ChannelPointer* current = records.find_channel_pointer();
    if (current == nullptr) {
      return make_tombstone(was_never_published(records) ? ContentReference{channel_name, kNoContentId}
                                                         : ContentReference{channel_name},
                            timestamp, private_key);
    }
    ChannelPointer pointer = *current;
    pointer.timestamp = timestamp;
    return sign_channel_pointer(std::move(pointer), private_key);
  };
  const auto check_result = [=](const RecordSet& records) -> Result<> {
    if (records.is_published()) return make_not_a_channel_error(channel_name);
    return {};
  };
  return {"set the channel " + channel_name,
          {.name = channel_name, .private_key = private_key, .choose_change = choose_change},
          check_result};
}

NameRecord make_scheduled_switch(const RecordSet& records, const ContentReference& target,
                                 const RecordSet& target_records, const PrivateKey& private_key) {
  return sign_name_record(records.get_sequence_number() + 1,
                          make_channel_pointer(records.find_current_record()->get_name(), target,
                                               target_records, kScheduledSwitchTimestamp, private_key),
                          RecordStage::kCommitted, private_key);
}

NameChangeRequest make_release_request(const ContentReference& reference,
                                       std::optional<uint64_t> release_time, const PrivateKey& private_key) {
  const auto first_records = std::make_shared<std::optional<RecordSet>>();
  const auto is_overwritten = [=](const RecordSet& records) {
    return release_time != kImmediateRelease && is_rescheduled(reference, first_records->value(), records);
  };
  const auto choose_change = [=](const RecordSet& records) -> Result<NameChange> {
    if (!*first_records) *first_records = records;
    Result<Manifest> manifest = find_published_manifest(reference, records);
    RANKCAST_RETURN_IF_ERROR(manifest);
    RANKCAST_RETURN_IF_ERROR(check_schedulable(*manifest, release_time));
    if (!manifest->is_embargoed()) return *manifest;
    manifest->embargo->release_time = release_time;
    return sign_manifest(*manifest, private_key);
  };
  const auto check_result = [=](const RecordSet& records) -> Result<> {
    const auto manifest = records.find_manifest(reference);
    if (!manifest || !manifest->is_embargoed() || release_time != kImmediateRelease) return {};
    return make_error(ErrorCode::kUnavailable,
                      "the release of {} is committed, but no responding origin has its key\n  it takes "
                      "effect when an origin that has stored the content returns",
                      reference.name);
  };
  return {"release " + to_string(reference),
          {.name = reference.name,
           .private_key = private_key,
           .choose_change = choose_change,
           .is_overwritten = is_overwritten},
          check_result};
}

}  // namespace rankcast
