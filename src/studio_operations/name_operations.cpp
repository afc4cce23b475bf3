#include "studio_operations/name_operations.hpp"

#include <fmt/ranges.h>

#include <thread>

#include "base/timestamp.hpp"
#include "io/system.hpp"
#include "studio_operations/channel_operations.hpp"
#include "studio_operations/content_aliases.hpp"
#include "studio_operations/embargo_dependencies.hpp"
#include "studio_operations/shared_deltas.hpp"
#include "studio_operations/version_publish.hpp"

namespace rankcast {
namespace {

/// The digest in the name of a rollback delta has more digits.
constexpr size_t kMaxAliasIndexDigitCount = 6;

/// A key rotation gives a release time at least this far ahead to a version that has none.
constexpr std::chrono::days kMinKeyRotationDelay{10 * 365};

/// An earlier release time is more likely a typing error than an overdue release, which cannot be undone.
constexpr std::chrono::hours kMaxReleaseTimeAge{24};

/// The origins need a few round trips among them to agree that a time has passed.
constexpr Duration kPastReleaseTimeout = 5s;
constexpr Duration kPastReleasePollInterval = 50ms;

/// Earlier releases have accepted a name with the form of an alias. Its manifest is not that of an alias.
bool is_version_manifest(const Manifest& manifest) {
  const std::string_view component = std::string_view(manifest.name).substr(manifest.name.rfind('/') + 1);
  const bool is_index = component.size() <= kMaxAliasIndexDigitCount && is_data_name(manifest.name);
  return !parse_alias_owner(manifest.name) || (is_index && !manifest.is_alias());
}

/// Returns the aliases and rollback deltas of `unpublished_name`, and those with which an interrupted command
/// keeps withdrawn data. The aliases of a running publish stay while published versions keep their data.
std::vector<Manifest> list_unused_aliases(const std::string& unpublished_name,
                                          std::vector<Manifest> manifests) {
  std::set<ContentReference> versions;
  for (const Manifest& manifest : manifests) {
    if (is_version_manifest(manifest)) versions.insert(get_reference(manifest));
  }
  const auto is_in_use = [&](const Manifest& manifest) {
    return is_version_manifest(manifest) || versions.contains(*parse_alias_owner(manifest.name));
  };
  std::map<ContentId, GenerationSet> used_generations;
  for (const Manifest& manifest : manifests) {
    if (is_in_use(manifest))
      used_generations[manifest.content_id].add_ranges(manifest.get_generations().get_ranges());
  }
  std::erase_if(manifests, [&](const Manifest& manifest) {
    if (is_in_use(manifest)) return true;
    const auto used = used_generations.find(manifest.content_id);
    return manifest.is_alias() && parse_alias_owner(manifest.name)->name != unpublished_name &&
           used != used_generations.end() && used->second.contains_set(manifest.get_generations());
  });
  return manifests;
}

/// Finishes the interrupted cancellation of the version that has had `bases_record`, if there is one.
void finish_cancellation(const PublisherContext& context, const VersionGraph& graph,
                         const Manifest& bases_record) try {
  const std::string name = parse_alias_owner(bases_record.name)->name;
  if (find_cancelled_timestamp(read_name(context, name)) == bases_record.timestamp)
    remove_cancelled_deltas(context, graph, {.name = name, .timestamp = bases_record.timestamp});
} catch (const CommandError& error) {
  if (error.get_code() != ErrorCode::kUntrusted) throw;  // This key cannot remove that record either.
}

/// Only the newest versions get deltas, because a cleanup of old names would otherwise compress for hours.
void repair_chain(const PublisherContext& context, const VersionGraph& graph, const Manifest& base,
                  const Manifest& successor) {
  std::string cause;
  if (!graph.has_public_successor(successor) && !base.is_embargoed() &&
      context.origins.size() >= kRequiredStoreCount) {
    try {
      connect_versions(context, base, successor);
      return;
    } catch (const std::exception& error) {
      cause = fmt::format(" ({})", error.what());
    }
  }
  context.handle_warning(fmt::format(
      "no delta connects {0} and {1} any more{2}; if consoles need one, publish the files of {1} again "
      "under that name with --base {0}",
      base.name, successor.name, cause));
}

/// Returns whether an unpublish of `version` precedes its release.
bool is_unreleased(const Manifest& version) {
  return version.is_embargoed() && version.get_scheduled_time().value_or(UINT64_MAX) > get_unix_timestamp();
}

/// It precedes the removal of the aliases, which its failure must not prevent.
void retain_deltas_or_warn(const PublisherContext& context, const VersionGraph& graph,
                           const Manifest& version) try {
  retain_released_deltas(context, graph, version);
} catch (const CommandError& error) {
  context.handle_warning(
      fmt::format("the cancellation of another name with the file of {} can remove its rollback deltas: {}",
                  version.name, error.what()));
}

/// Follows the vote that has replaced `records`. No console has a version that was never released, so its
/// rollback deltas are useless. A released one can have been the only connection between its bases and its
/// successors. The outcome of the unpublish is already decided, so a failure here must not replace it.
void clean_up_or_warn(const PublisherContext& context, const ContentReference& reference,
                      const RecordSet& records) try {
  const auto version = records.find_manifest(reference);
  const bool is_cancelled = version && is_unreleased(*version);
  const std::vector<Manifest> manifests = list_manifests(context, "/");
  const VersionGraph graph(manifests);
  if (version && !is_cancelled) retain_deltas_or_warn(context, graph, *version);
  std::vector<Manifest> aliases = list_unused_aliases(reference.name, manifests);
  // The bases record of a cancelled version outlasts its deltas, because it keeps them off mirrors.
  try {
    if (is_cancelled) remove_cancelled_deltas(context, graph, *version);
    if (const std::optional<uint64_t> timestamp = find_cancelled_timestamp(records); timestamp && !version)
      remove_cancelled_deltas(context, graph, {.name = reference.name, .timestamp = *timestamp});
    for (const Manifest& alias : aliases) {
      if (is_bases_record(alias.name) && parse_alias_owner(alias.name)->name != reference.name)
        finish_cancellation(context, graph, alias);
    }
  } catch (const CommandError& /*error*/) {
    std::erase_if(aliases, [](const Manifest& alias) { return is_bases_record(alias.name); });
    remove_unused_aliases(context, aliases);
    throw;
  }
  remove_unused_aliases(context, aliases);
  if (!version) return;
  for (const auto& [base, successor] : graph.list_broken_chains(*version))
    repair_chain(context, graph, *base, *successor);
} catch (const CommandError& error) {
  context.handle_warning(
      fmt::format("any data that {} has kept from its bases remains until the same command runs again: {}",
                  reference.name, error.what()));
}

/// Returns whether `records` end with the tombstone of a content, which can be that of a cancelled version.
bool may_have_cancelled_deltas(const RecordSet& records) {
  return find_cancelled_timestamp(records) &&
         records.find_current_record()->get_reference().content_id != kNoContentId;
}

/// Precedes the vote that replaces the tombstone in `records`, which alone identifies the deltas of a
/// cancelled version. After a failure, clean_up_or_warn() repeats the removal and reports it.
void try_remove_cancelled_deltas(const PublisherContext& context, const std::string& name,
                                 const RecordSet& records) try {
  const PublisherContext copy = context.copy_for_optional_step();
  remove_cancelled_deltas(copy, VersionGraph(list_manifests(copy, "/")),
                          {.name = name, .timestamp = find_cancelled_timestamp(records).value()});
} catch (const CommandError& /*error*/) {
  context.check_cancellation();
}

/// One origin's report of a channel can be outdated, so this asks a majority. An unfinished `channel set`
/// counts too.
bool does_channel_resolve_to(const PublisherContext& context, const std::string& channel_name,
                             const ContentReference& reference, const RecordSet& records) {
  const auto is_reference = [&](const auto& manifest) { return matches_reference(*manifest, reference); };
  try {
    const NameChangeOutcome read =
        run_name_change(context, make_read_request(channel_name, context.private_key));
    RecordSet proposed;
    if (read.pending_vote)
      proposed.add_record(std::make_shared<const NameRecord>(read.pending_vote->proposal));
    return std::ranges::any_of(resolve_reference({channel_name}, read.records, records), is_reference) ||
           std::ranges::any_of(resolve_reference({channel_name}, proposed, records), is_reference);
  } catch (const CommandError& error) {
    if (error.get_code() != ErrorCode::kUntrusted) throw;
    return true;  // The key is not trusted for the channel, so the report cannot be checked.
  }
}

/// A channel is live if its target is public. Breaking any other one only needs a warning.
void check_broken_channels(const PublisherContext& context, const ContentReference& reference,
                           const RecordSet& records, std::set<std::string> channel_names,
                           LiveChannelPolicy policy) {
  const auto manifest = records.find_manifest(reference);
  if (channel_names.size() >= kMaxReportedChannels) {
    context.handle_warning(
        fmt::format("an origin reports only {} channels of {}; further ones can point to it, or have a "
                    "switch to it that an unpublish cancels",
                    kMaxReportedChannels, reference.name));
  }
  if (channel_names.erase(reference.name) > 0) {
    if (const auto target_name = find_scheduled_target(context, reference.name))
      warn_of_cancelled_switch(context, reference.name, *target_name);
  }
  std::erase_if(channel_names, [&](const std::string& channel_name) {
    if (manifest && manifest->embargo && find_scheduled_target(context, channel_name) == reference.name) {
      if (!manifest->is_embargoed()) return false;  // The switch is due.
      warn_of_cancelled_switch(context, channel_name, reference.name);
    }
    return !does_channel_resolve_to(context, channel_name, reference, records);
  });
  if (channel_names.empty()) return;
  const std::string names = fmt::to_string(fmt::join(channel_names, ", "));
  if (policy == LiveChannelPolicy::kRefuse && manifest && !manifest->is_embargoed()) {
    throw CommandError(
        {ErrorCode::kConflict,
         fmt::format("cannot unpublish {}: it is the target of the channel {}\n  run `rankcast channel "
                     "set` with another name first, or add --force",
                     reference.name, names)});
  }
  context.handle_warning(fmt::format("fetches of {} will fail until the next `rankcast channel set`", names));
}

bool is_under_embargo(const RecordSet& records, const ContentReference& reference) {
  const auto manifest = records.find_manifest(reference);
  return manifest && manifest->is_embargoed();
}

/// A channel that has left the public target can return to it. A read that follows the report is exact,
/// because every later `channel set` meets the accepted vote.
Result<> recheck_channels(const PublisherContext& context, const ContentReference& reference,
                          const RecordSet& records, std::set<std::string> channel_names,
                          LiveChannelPolicy policy) try {
  channel_names.erase(reference.name);
  if (policy == LiveChannelPolicy::kRefuse && records.find_manifest(reference) &&
      !is_under_embargo(records, reference))
    check_broken_channels(context, reference, records, std::move(channel_names), policy);
  return {};
} catch (const CommandError& error) {
  return make_error(error.get_code(), "{}", error.what());
}

/// Returns `change`, unless it is the tombstone of a version in `records` that was never released.
NameChange mark_cancellation(const PublisherContext& context, const ContentReference& reference,
                             const RecordSet& records, const NameChange& change) {
  const auto version = records.find_manifest(reference);
  if (!version || !is_unreleased(*version) || !std::holds_alternative<Tombstone>(change)) return change;
  return make_cancellation_tombstone(reference, *version, context.private_key);
}

/// The vote reports the channels that point to the name. It stops for new ones, and restarts after their
/// check. It also stops if its first proposal would replace a tombstone. `target_records` receives the
/// records that the vote replaces.
NameChangeOutcome withdraw_name(const PublisherContext& context, const ContentReference& reference,
                                LiveChannelPolicy policy, RecordSet& target_records) {
  std::set<std::string> checked_names;
  std::set<std::string> unchecked_names;
  bool is_first_choice = true;
  std::optional<RecordSet> withdrawn_records;
  NameChangeRequest request = make_unpublish_request(reference, get_unix_timestamp(), context.private_key);
  request.proposer_options.choose_change = [&, choose_change = request.proposer_options.choose_change](
                                               const RecordSet& records) -> Result<NameChange> {
    if (std::exchange(is_first_choice, false) && may_have_cancelled_deltas(records)) {
      withdrawn_records = records;
      return make_error(ErrorCode::kConflict, "{} may have rollback deltas", reference.name);
    }
    return choose_change(records).map(
        [&](const NameChange& change) { return mark_cancellation(context, reference, records, change); });
  };
  request.proposer_options.check_channels = [&](const RecordSet& records,
                                                const std::set<std::string>& channel_names) -> Result<> {
    // A release makes the channels live that were checked under embargo.
    if (is_under_embargo(records, reference) != is_under_embargo(target_records, reference))
      checked_names.clear();
    target_records = records;
    std::ranges::set_difference(channel_names, checked_names,
                                std::inserter(unchecked_names, unchecked_names.end()));
    if (!unchecked_names.empty())
      return make_error(ErrorCode::kConflict, "a channel may point to {}", reference.name);
    return recheck_channels(context, reference, records, channel_names, policy);
  };
  request.check_result = [&, check_result = request.check_result](const RecordSet& records) {
    // A channel that has only a scheduled switch has no record to withdraw.
    return checked_names.contains(reference.name) && !reference.content_id ? Result<>{}
                                                                           : check_result(records);
  };
  while (true) {
    try {
      return run_name_change(context, request);
    } catch (const CommandError& error) {
      if (error.get_code() != ErrorCode::kConflict || (unchecked_names.empty() && !withdrawn_records)) throw;
    }
    if (const std::optional<RecordSet> records = std::exchange(withdrawn_records, std::nullopt)) {
      try_remove_cancelled_deltas(context, reference.name, *records);
      continue;
    }
    checked_names.insert(unchecked_names.begin(), unchecked_names.end());
    check_broken_channels(context, reference, target_records, std::exchange(unchecked_names, {}), policy);
  }
}

/// Returns whether another key than that of `context` has signed the embargoed `version`, or has published it
/// first. Only that one derives its release key.
bool has_had_other_key(const PublisherContext& context, const Manifest& version) {
  return version.publisher_key != derive_public_key(context.private_key) ||
         !find_release_key(version, context.private_key);
}

/// A publish records only the bases that are public. Consoles need the others too, to recognize the files
/// that the embargoed `version` replaces. `own_graph` has at least the names under `version`.
void record_released_bases_or_warn(const PublisherContext& context, const VersionGraph& own_graph,
                                   const Manifest& version) try {
  if (own_graph.find_bases_record(version) != nullptr ||
      std::ranges::none_of(own_graph.list_internal_names(version), &Manifest::is_alias))
    return;
  const PublisherContext copy = context.copy_for_optional_step();
  const std::vector<Manifest> bases = VersionGraph(list_manifests(copy, "/")).list_released_bases(version);
  if (!bases.empty()) record_bases(copy, version, bases);
} catch (const CommandError& error) {
  context.check_cancellation();
  context.handle_warning(fmt::format(
      "an update by name to {} can keep old files until its publish runs again with its --base: {}",
      version.name, error.what()));
}

/// Returns the release time that the embargoed `version` may get. No origin checks dependencies, so a version
/// that has one under embargo gets none.
std::optional<uint64_t> choose_release_time(const PublisherContext& context, const Manifest& version,
                                            uint64_t release_time) {
  const Result<> result = check_dependencies_released(context, version);
  if (result) return release_time;
  if (!has_had_other_key(context, version) ||
      release_time < get_unix_timestamp() + (kMinKeyRotationDelay / 1us))
    throw CommandError(result.error());
  return std::nullopt;
}

void check_release_time_age(const Manifest& version, uint64_t release_time) {
  if (release_time == kImmediateRelease || release_time == version.get_scheduled_time() ||
      release_time >= get_unix_timestamp() - (kMaxReleaseTimeAge / 1us))
    return;
  throw CommandError(
      {ErrorCode::kInvalidArgument,
       fmt::format("the release time {} is over {} hours in the past\n  to release {} now, run "
                   "`rankcast release {}` without --at",
                   format_timestamp(release_time), kMaxReleaseTimeAge.count(), version.name, version.name)});
}

/// The release moves the manifest to this key, so `version` must not depend on the previous one. Release
/// 968c958 has moved only the manifest. Returns a graph with at least the names under `version`.
VersionGraph sign_version_names(const PublisherContext& context, const Manifest& version) {
  VersionGraph graph(has_had_other_key(context, version) ? list_manifests(context, "/")
                                                         : list_aliases(context, get_reference(version)));
  sign_internal_names(context, graph.list_internal_names(version));
  return graph;
}

/// Once the manifest has the new key, `embargoes` no longer shows that its aliases have the previous one. A
/// failure must not prevent the postponement, and sign_version_names() reports it afterwards.
void sign_own_names_before_postponement(const PublisherContext& context, const Manifest& version) try {
  const PublisherContext copy = context.copy_for_optional_step();
  sign_internal_names(copy, list_aliases(copy, get_reference(version)));
} catch (const CommandError& /*error*/) {
  context.check_cancellation();
}

/// Only the clocks of the origins decide, so that a wrong clock of the publisher releases nothing early.
void wait_for_past_release(const PublisherContext& context, const ContentReference& reference,
                           uint64_t release_time, RecordSet& records) {
  const auto is_due = [&](const RecordSet& current) {
    return is_under_embargo(current, reference) &&
           current.find_manifest(reference)->get_scheduled_time() == release_time;
  };
  const auto end_time = std::chrono::steady_clock::now() + std::min(context.timeout, kPastReleaseTimeout);
  try {
    for (RecordSet current = records; is_due(current);) {
      if (std::chrono::steady_clock::now() >= end_time) {
        context.handle_warning(
            fmt::format("{} is still under embargo; the origins release it when their clocks reach that time",
                        reference.name));
        return;
      }
      std::this_thread::sleep_for(kPastReleasePollInterval);
      current = read_name(context, reference.name);
      if (current.find_manifest(reference) && !is_under_embargo(current, reference)) records = current;
    }
  } catch (const CommandError& error) {
    context.handle_warning(fmt::format("{} may still be under embargo: {}", reference.name, error.what()));
  }
}

}  // namespace

NameChangeOutcome unpublish_name(const PublisherContext& context, const ContentReference& reference,
                                 LiveChannelPolicy policy) {
  NameChangeOutcome outcome;
  RecordSet target_records;
  try {
    outcome = withdraw_name(context, reference, policy, target_records);
  } catch (const CommandError& error) {
    // A killed publish can have left aliases.
    if (error.get_code() == ErrorCode::kNotFound) clean_up_or_warn(context, reference, {});
    throw;
  }
  clean_up_or_warn(context, reference, target_records);
  return outcome;
}

NameChangeOutcome release_name(const PublisherContext& context, const ContentReference& reference,
                               uint64_t release_time) {
  const auto manifest = run_name_change(context, make_target_lookup_request(reference, context.private_key))
                            .records.find_manifest(reference);
  std::optional<uint64_t> signed_time = release_time;
  // A postponement races with the previous time and reveals nothing, so it lists the catalog after its vote.
  const bool is_postponement =
      manifest->is_embargoed() && release_time > manifest->embargo->release_time.value_or(UINT64_MAX);
  if (manifest->is_embargoed()) check_release_time_age(*manifest, release_time);
  if (manifest->is_embargoed() && !is_postponement) {
    signed_time = choose_release_time(context, *manifest, release_time);
    const VersionGraph graph = sign_version_names(context, *manifest);
    if (signed_time) record_released_bases_or_warn(context, graph, *manifest);
  }
  if (is_postponement && has_had_other_key(context, *manifest))
    sign_own_names_before_postponement(context, *manifest);
  // The check holds only for this content.
  NameChangeRequest request =
      make_release_request(get_reference(*manifest), signed_time, context.private_key);
  // A time that has passed releases the name, which no later time overwrites.
  request.proposer_options.is_overwritten =
      [release_time, is_overwritten = request.proposer_options.is_overwritten](const RecordSet& records) {
        return release_time > get_unix_timestamp() && is_overwritten(records);
      };
  NameChangeOutcome outcome = run_name_change(context, request);
  if (!manifest->embargo) return outcome;
  if (is_postponement && has_had_other_key(context, *manifest)) sign_version_names(context, *manifest);
  if (!signed_time) {
    context.handle_warning(
        fmt::format("{} now has this key, but its release is not scheduled, because a base is under embargo",
                    reference.name));
  }
  const uint64_t previous_time = manifest->embargo->release_time.value_or(UINT64_MAX);
  if (previous_time < release_time && release_time > get_unix_timestamp() &&
      !outcome.records.find_manifest(reference)->is_embargoed()) {
    throw CommandError({ErrorCode::kConflict,
                        fmt::format("cannot postpone the release of {}: it has become public in the meantime",
                                    reference.name)});
  }
  if (previous_time < std::min(release_time, get_unix_timestamp()))
    context.handle_warning("the previous release time has passed, so consoles may already have the key");
  if (signed_time && release_time <= get_unix_timestamp())
    wait_for_past_release(context, get_reference(*manifest), release_time, outcome.records);
  return outcome;
}

std::vector<Manifest> list_embargoed_builds(const PublisherContext& context, const std::string& name_prefix) {
  std::vector<Manifest> manifests = list_manifests(context, name_prefix);
  std::erase_if(manifests, [public_key = derive_public_key(context.private_key)](const Manifest& manifest) {
    return !manifest.is_embargoed() || manifest.publisher_key != public_key;
  });
  return manifests;
}

}  // namespace rankcast
