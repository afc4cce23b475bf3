// What the operations of this directory share. They serve the commands and librankcast-publish. Each one
// blocks, and reports a failure by throwing CommandError.
#pragma once

#include <atomic>
#include <future>

#include "base/progress_sample.hpp"
#include "config/command_error.hpp"
#include "io/event_loop.hpp"
#include "names/publication.hpp"
#include "origin_client/name_changes.hpp"
#include "origin_client/origin_sessions.hpp"

namespace rankcast {

class Credentials;

using WarningHandler = std::function<void(const std::string& message)>;

inline constexpr Duration kProgressInterval = 100ms;

/// Most changes of a name end before this delay, and report no progress.
inline constexpr Duration kFirstWaitReportDelay = 1s;

/// The cleanup after a failure must not delay its error.
inline constexpr Duration kCleanupTimeout = 5s;

/// The handlers run on the thread that has called the operation.
struct PublisherContext {
  IdentityPointer identity;
  PrivateKey private_key;
  std::vector<OriginEndpoint> origins;
  Duration timeout = 60s;
  WarningHandler handle_warning = [](const std::string& /*message*/) {};

  /// Returns false to cancel the operation.
  std::function<bool(const ProgressSample&)> handle_progress = [](const ProgressSample& /*sample*/) {
    return true;
  };

  /// Set for good once `handle_progress` has returned false. The copies of one operation share it.
  std::shared_ptr<std::atomic<bool>> is_cancelled = std::make_shared<std::atomic<bool>>();

  /// The number of addresses that the caller has given. `origins` lacks those that DNS has not resolved.
  size_t address_count = 0;

  /// Calls `handle_progress`, and returns false if the operation is cancelled.
  [[nodiscard]] bool report_progress(const ProgressSample& sample) const {
    if (!*is_cancelled && !handle_progress(sample)) *is_cancelled = true;
    return !*is_cancelled;
  }

  /// Throws if the operation is cancelled. Each step calls it before it contacts an origin.
  void check_cancellation() const {
    if (*is_cancelled) throw CommandError({ErrorCode::kOther, "interrupted"});
  }

  /// Reports progress until `call` has ended. That must use copy_without_handlers().
  template <class Value>
  Value wait_for_call(std::future<Value>& call) const {
    while (call.wait_for(kFirstWaitReportDelay) != std::future_status::ready)
      std::ignore = report_progress({.label = "waiting"});
    return call.get();
  }

  /// Returns a copy for another thread.
  [[nodiscard]] PublisherContext copy_without_handlers() const {
    return {.identity = identity,
            .private_key = private_key,
            .origins = origins,
            .timeout = timeout,
            .is_cancelled = is_cancelled};
  }

  /// Returns a copy with a short timeout, for a step whose failure does not prevent the next one.
  [[nodiscard]] PublisherContext copy_for_optional_step() const {
    PublisherContext copy = *this;
    copy.timeout = std::min(timeout, kCleanupTimeout);
    return copy;
  }

  /// Returns a copy that no cancellation stops, for the removal of what a failed step has left.
  [[nodiscard]] PublisherContext copy_for_cleanup() const {
    return {identity, private_key, origins, std::min(timeout, kCleanupTimeout), handle_warning};
  }
};

struct NameChangeOutcome {
  RecordSet records;
  std::vector<OriginStatus> origins;
  std::optional<Vote> pending_vote;         ///< The unfinished change that a read has found.
  std::vector<NodeRevocation> revocations;  ///< Those that the origins have sent.
};

NameChangeOutcome run_name_change(const PublisherContext& context, const NameChangeRequest& request);

struct StoreRequestOutcome {
  std::vector<OriginReplies> replies;
  std::vector<OriginStatus> origins;
};

/// Sends `request` to each origin of `context`, and fails unless `store_count` distinct stores confirm it.
StoreRequestOutcome run_store_request(const PublisherContext& context, const PublishMessage& request,
                                      size_t store_count);

/// Returns the records that a majority of the origins shows, and changes nothing.
RecordSet read_name(const PublisherContext& context, const std::string& name);

/// The same after it has completed any unfinished change of the name.
RecordSet look_up_name(const PublisherContext& context, const std::string& name);

/// Lists as a publisher, so the result includes aliases, names under embargo and those of untrusted keys.
std::vector<PublicationInfo> list_publications(const PublisherContext& context,
                                               const std::string& name_prefix);

struct OriginListing {
  OriginEndpoint origin;
  std::vector<PublicationInfo> publications;
};

/// Returns the listing of each origin that answers within 2 s of the first one, or within twice its time. The
/// origins can differ in the keys that they trust. `role` is Role::kPublisher or Role::kClient.
std::vector<OriginListing> list_each_origin(const PublisherContext& context, const std::string& name_prefix,
                                            Role role,
                                            const std::shared_ptr<Credentials>& credentials = nullptr);

/// Returns the manifests of list_publications(), without the channels.
std::vector<Manifest> list_manifests(const PublisherContext& context, const std::string& name_prefix);

/// Adds socket 0, on an ephemeral port.
void add_default_socket(EventLoop& loop);

}  // namespace rankcast
