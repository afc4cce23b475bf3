// Reads the record of one name, for a client that can do without it. Unlike Resolver, it takes the first
// answer.
#pragma once

#include "names/directory_client.hpp"

namespace rankcast {

/// A server keeps one request per face, so a lookup replaces that of any other DirectoryClient of the faces.
class NameLookup final : public DirectoryClient {
 public:
  /// Receives the newest record with trusted signatures, or nullptr.
  using RecordHandler = std::function<void(TimePoint, const RecordPointer&)>;

  explicit NameLookup(FaceTable& faces) : DirectoryClient(faces, {}, kFirstRequestId) {}

  /// Ends at the first manifest, at the first definite reply, when all connected paths have answered, or
  /// after a few seconds. With `waits_for_sessions`, the paths that are still connecting count too.
  void look_up_name(const std::string& name, RecordHandler handler, bool waits_for_sessions = false);

  /// Returns whether each answer to the last lookup has come from a router without a route to an origin.
  [[nodiscard]] bool has_only_isolated_routers() const;

  /// Returns whether no router has answered the last lookup, or still responds.
  [[nodiscard]] bool has_only_silent_routers() const;
  void cancel_lookup();

  /// Asks every path again, with a new timeout.
  void restart_lookup();

  /// Starts the timeout again, once per lookup.
  void extend_timeout();
  [[nodiscard]] bool is_running() const { return handler_ != nullptr; }

 private:
  /// Far above the IDs of the Resolver that shares the faces.
  static constexpr uint64_t kFirstRequestId = uint64_t{1} << 48;

  Result<> accept_rows(const DirectoryReply& reply) override;
  TimePoint report_result(TimePoint now) override;

  RecordHandler handler_;
  RecordPointer record_;
  TimePoint end_time_ = kNoDeadline;
  bool waits_for_sessions_ = false;
  bool has_timed_out_ = false;
  bool is_timeout_extended_ = false;
};

}  // namespace rankcast
