// A FetchNode with its real sockets. The thread of a fetch runs its event loop, and between fetches its own
// thread does.
#pragma once

#include <atomic>

#include "library/path_connector.hpp"
#include "runtime/platform.hpp"

namespace rankcast::client {

class Connection {
 public:
  /// Each path has passed validate_path(). Throws Exception if `proxy_option` is invalid.
  Connection(std::vector<Path> paths, std::string proxy_option);
  Connection(const Connection&) = delete;
  Connection& operator=(const Connection&) = delete;

  /// An idle connection tells its routers that it closes.
  ~Connection();

  /// Throws Exception if no path has a socket.
  void start_fetch(const FetchOptions& options, FetchOutput& output);

  /// Runs the loop until the fetch has a result, and calls `report_progress` ten times per second. Whoever
  /// sets `is_cancel_requested` must wake the loop.
  void run_fetch(const std::atomic<bool>& is_cancel_requested, std::function<void()> report_progress);

  void add_path(const Path& path);
  void remove_path(PathIndex index);

  /// Keeps the sessions alive until stop_idle_thread(), or until FetchOptions::keep_alive_time has passed.
  void start_idle_thread();
  void stop_idle_thread();

  /// Returns false if the paths are no longer those of get_paths(), if a fetch has had a token, or if the
  /// loop has failed.
  [[nodiscard]] bool is_reusable() const { return is_reusable_; }
  [[nodiscard]] const std::vector<Path>& get_paths() const { return paths_; }
  [[nodiscard]] const std::string& get_proxy_option() const { return proxy_option_; }
  [[nodiscard]] NodeLoop& get_loop() { return *loop_; }

  /// Requires start_fetch().
  [[nodiscard]] FetchNode& get_node() const { return *node_; }

 private:
  /// The node's clock stands still while the system sleeps, but the wall clock does not.
  void detect_system_sleep(TimePoint now);

  std::vector<Path> paths_;
  std::string proxy_option_;
  std::shared_ptr<ProxyClient> proxy_;
  std::unique_ptr<NodeLoop> loop_ = get_platform().make_node_loop();
  std::unique_ptr<FetchNode> node_;
  std::unique_ptr<PathConnector> connector_;
  std::function<void()> report_progress_;
  std::optional<Duration> wall_clock_offset_;
  std::atomic<bool> is_closing_ = false;
  std::atomic<bool> is_reusable_ = true;
  std::atomic<bool> is_idle_ = false;
  std::unique_ptr<Thread> idle_thread_;
};

}  // namespace rankcast::client
