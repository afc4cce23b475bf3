// What the operations of this directory share. They serve the commands and librankcast-publish. Each one
// blocks, and reports a failure by throwing CommandError.
#pragma once

#include "base/progress_sample.hpp"
#include "config/command_error.hpp"
#include "io/event_loop.hpp"
#include "origin_client/name_changes.hpp"
#include "origin_client/origin_sessions.hpp"

namespace rankcast {

using WarningHandler = std::function<void(const std::string& message)>;

inline constexpr Duration kProgressInterval = 100ms;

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

  /// Returns a copy for another thread.
  [[nodiscard]] PublisherContext copy_without_handlers() const {
    return {identity, private_key, origins, timeout};
  }
};

struct NameChangeOutcome {
  RecordSet records;
  std::vector<OriginStatus> origins;
  std::optional<Vote> pending_vote;  ///< The unfinished change that a read has found.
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

/// Lists as a publisher, so the result includes aliases and names under embargo.
std::vector<Manifest> list_manifests(const PublisherContext& context, const std::string& name_prefix);

/// A name that DNS cannot resolve is skipped with a warning, as long as `required_count` addresses remain.
std::vector<OriginEndpoint> resolve_endpoints(const std::vector<std::string>& addresses,
                                              size_t required_count, const WarningHandler& handle_warning);

/// Adds socket 0, on an ephemeral port.
void add_default_socket(EventLoop& loop);

}  // namespace rankcast
