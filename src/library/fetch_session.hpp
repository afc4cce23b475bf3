// One fetch on a Connection, with its real files and disk threads. It is used on one thread at a time.
#pragma once

#include "client/file_output.hpp"
#include "library/connection.hpp"
#include "library/token_renewer.hpp"
#include "runtime/thread_pool_executor.hpp"
#include "update/commit/staging_removal.hpp"
#include "update/outputs/memory_output.hpp"
#include "update/outputs/output.hpp"
#include "update/outputs/prerelease_check.hpp"
#include "update/outputs/verifying_output.hpp"
#include "update/state/staged_source.hpp"
#include "update/state/state_lock.hpp"

namespace rankcast::client {

/// Below ten packets per second, a working path cannot be distinguished from a stalled one.
inline constexpr double kMinRateLimitBps = 100'000;

/// Throws Exception.
void validate_rate_limit(std::optional<double> rate_limit_bps);

class FetchSession {
 public:
  /// Throws Exception. `connection` must outlive the session.
  FetchSession(Connection& connection, const Options& options, Duration keep_alive_time);
  FetchSession(const FetchSession&) = delete;
  FetchSession& operator=(const FetchSession&) = delete;

  /// Waits for the running disk operations, and unlocks the staging file.
  ~FetchSession();

  /// Runs the loop until the fetch ends.
  Outcome run_fetch(const std::atomic<bool>& is_cancel_requested,
                    const std::function<void()>& report_progress);

  /// A pause stops the traffic and the disk tasks, except those of a commit.
  void set_paused(bool is_paused);

  [[nodiscard]] Progress get_progress() const;
  [[nodiscard]] std::optional<Turn> get_turn() const;

 private:
  explicit FetchSession(Connection& connection);

  OutputOptions make_output_options(const Options& options);
  Result<std::unique_ptr<FileOutput>> make_output(const Options& options);

  /// Notes which of the versions that earlier fetches have staged are withdrawn or replaced.
  Result<> check_staged_versions(const FetchNode& node);
  void check_staged_versions_during_wait(const FetchNode& node);
  void advance_prerelease_check(const Resolution& resolution);

  /// Marks the staged versions that `is_obsolete` selects as withdrawn. Returns whether there is one.
  Result<bool> mark_staged_versions(const PublicationFilter& is_obsolete);

  /// Also removes their records.
  Result<> unstage_versions(const PublicationFilter& is_obsolete);

  TimePoint start_time_ = get_current_time();
  Connection* connection_;
  FileSystem& file_system_ = get_platform().get_file_system();
  ThreadPoolExecutor executor_;
  std::optional<TokenRenewer> token_renewer_;
  VerificationReport verification_;
  std::vector<std::string> displaced_paths_;
  std::string requested_name_;
  std::vector<std::filesystem::path> channel_directories_;
  std::string later_version_name_;
  bool reports_displaced_paths_ = false;  ///< The destructor then clears their log.
  Mode mode_ = Mode::kInstall;
  std::filesystem::path changed_output_path_;  ///< Empty for a mode that writes nothing.

  std::tuple<std::shared_ptr<const Manifest>, std::optional<ContentReference>, uint64_t> checked_records_;
  // What the destructor removes.
  PublicationFilter is_obsolete_;
  RemovalScope obsolete_scope_ = RemovalScope::kStagedVersion;

  std::optional<TreeSummary> summary_;
  std::shared_ptr<Bytes> data_;
  std::unique_ptr<FileOutput> output_;    ///< Null with Mode::kResolve.
  std::shared_ptr<StateLock> wait_lock_;  ///< See StateDirectory::lock_waiting_fetch().
  std::optional<PrereleaseCheck> prerelease_check_;
  EmptyOutput empty_output_;
  ConsumerCounters initial_counters_;  ///< Those of the connection's earlier fetches.
};

}  // namespace rankcast::client
