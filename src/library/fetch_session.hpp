// A FetchNode with its real sockets, threads and files. It is used on one thread at a time.
#pragma once

#include "client/file_output.hpp"
#include "io/posix_file_system.hpp"
#include "io/system.hpp"
#include "io/thread_pool_executor.hpp"
#include "library/path_connector.hpp"

namespace rankcast::client {

/// Throws Exception.
void validate_rate_limit(std::optional<double> rate_limit_bps);

class FetchSession {
 public:
  /// Throws Exception. `loop` must outlive the session.
  FetchSession(EventLoop& loop, const Options& options);
  FetchSession(const FetchSession&) = delete;
  FetchSession& operator=(const FetchSession&) = delete;

  /// Waits for the running disk operations, and unlocks the staging file.
  ~FetchSession();

  /// Runs the loop until the fetch ends.
  Outcome run_fetch();

  [[nodiscard]] FetchNode& get_node() { return node_; }
  [[nodiscard]] PathConnector& get_connector() { return connector_; }
  [[nodiscard]] Progress get_progress() const;

 private:
  FetchSession(EventLoop& loop, FetchOptions options, const std::filesystem::path& output_path);

  TimePoint start_time_ = get_current_time();
  EventLoop* loop_;
  PosixFileSystem file_system_{SyncSupport::kOptional};
  ThreadPoolExecutor executor_;
  std::unique_ptr<FileOutput> output_;
  FetchNode node_;
  PathConnector connector_;
};

}  // namespace rankcast::client
