// The rules of unpublish, channel set and release: which change follows which records.
// Each `timestamp` is in microseconds since the Unix epoch, and orders no voted records.
#pragma once

#include "origin_client/proposer.hpp"

namespace rankcast {

struct NameChangeRequest {
  std::string description;  ///< Follows "cannot" in an error message.
  ProposerOptions proposer_options;

  /// Receives the name's records after the commit.
  std::function<Result<>(const RecordSet&)> check_result = [](const RecordSet& /*records*/) {
    return Result<>{};
  };
};

/// A ProposerOptions::check_channels that fails with kConflict if `name` has a scheduled switch. Until its
/// first switch, a channel has no pointer.
Result<> check_no_switch(const std::string& name, const RecordSet& records,
                         const std::set<std::string>& channel_names);

NameChangeRequest make_unpublish_request(const ContentReference& reference, uint64_t timestamp,
                                         const PrivateKey& private_key);

/// Unpublishes the name of `alias` unless it has been published again.
NameChangeRequest make_alias_removal_request(const Manifest& alias, uint64_t timestamp,
                                             const PrivateKey& private_key);

/// Replaces `manifest` with a copy that has `timestamp` and the signature of `private_key`. It fails as not
/// found if the name no longer has that content.
NameChangeRequest make_signing_request(const Manifest& manifest, uint64_t timestamp,
                                       const PrivateKey& private_key);

/// Repeats the current record with the next sequence number. That cancels each unfinished publish of the name
/// whose aliases exist; see PublisherNode::allow_vote().
NameChangeRequest make_fence_request(const std::string& name, const PrivateKey& private_key);

/// Changes nothing, and delays no other publisher. Its result has the records that a majority of the origins
/// shows.
NameChangeRequest make_read_request(const std::string& name, const PrivateKey& private_key);

/// A read that first completes any unfinished change, for a command that goes on to change the name.
NameChangeRequest make_lookup_request(const std::string& name, const PrivateKey& private_key);

/// A read that fails unless `target` is a published content. It first completes an unfinished publish or
/// unpublish.
NameChangeRequest make_target_lookup_request(const ContentReference& target, const PrivateKey& private_key);

/// `target_records` are the result of the lookup of `target`.
NameChangeRequest make_channel_request(const std::string& channel_name, const ContentReference& target,
                                       const RecordSet& target_records, uint64_t timestamp,
                                       const PrivateKey& private_key);

/// Repeats the current record of a channel, which cancels its scheduled switch.
NameChangeRequest make_switch_cancellation_request(const std::string& channel_name, uint64_t timestamp,
                                                   const PrivateKey& private_key);

/// Returns the record that follows `records`, which are the result of make_switch_cancellation_request().
NameRecord make_scheduled_switch(const RecordSet& records, const ContentReference& target,
                                 const RecordSet& target_records, const PrivateKey& private_key);

/// Sets, replaces or removes Embargo::release_time.
NameChangeRequest make_release_request(const ContentReference& reference,
                                       std::optional<uint64_t> release_time, const PrivateKey& private_key);

}  // namespace rankcast
