// What a client requires of the record of a name, and what it has found.
#pragma once

#include <functional>

#include "base/time.hpp"
#include "content/name_record.hpp"

namespace rankcast {

enum class EmbargoPolicy : uint8_t {
  kFail,           ///< With ErrorCode::kUntrusted.
  kWait,           ///< Until the release.
  kAccept,         ///< The manifest is delivered without its key.
  kAcceptAndWait,  ///< Like kAccept. A fetch then waits for the release, or accepts the name's next content.
};

struct ResolveOptions {
  EmbargoPolicy embargo_policy = EmbargoPolicy::kFail;

  /// The operation waits while the name is a channel whose record has at most this sequence number.
  uint64_t after_channel_version = 0;

  /// If set, returns the records of the name that earlier and concurrent runs have saved. Each counts like
  /// the record of a path, if it is trusted. An error ends the operation.
  std::function<Result<std::vector<NameRecord>>()> load_channel_records;

  /// If set, receives each newer record of a channel before its manifest is delivered. An error ends the
  /// operation.
  std::function<Result<>(const NameRecord&)> save_channel_record;

  /// The same two for the target of a channel, and the second also for a name that has no saved record yet.
  /// They only keep a stale source from replaying an earlier content, so their errors are ignored.
  std::function<std::vector<NameRecord>(const std::string& name)> load_version_records;
  std::function<void(const NameRecord&)> save_version_record;

  /// Passes the records of every name to `save_channel_record`, as the commit from a mirror depends on them.
  bool saves_any_record = false;
};

struct Resolution {
  std::shared_ptr<const Manifest> manifest;  ///< The newest, which need not have been delivered.
  uint64_t channel_version = 0;              ///< The sequence number of the channel's record, or 0.
  bool is_waiting = false;
  TimePoint wait_end_time;       ///< The last time at which the operation has waited.
  uint64_t sequence_number = 0;  ///< Of the newest record of the manifest's name, or of the withdrawn one.
};

}  // namespace rankcast
