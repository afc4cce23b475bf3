// Decides which faces a fetch has open and how fast each may receive: failover between the routers of a path,
// backup paths, byte budgets and the total rate limit. See journal/client-paths.md.
#pragma once

#include "client/path_options.hpp"
#include "client/router_set.hpp"

namespace rankcast {

class PathSet {
 public:
  PathSet(FaceTable& faces, Consumer& consumer);

  /// Resumes the paths, and restarts their byte counts and budgets. A stalled path gets new sessions before
  /// `fetch_timeout` expires.
  void begin_fetch(Duration fetch_timeout);

  PathIndex add_path(PathOptions options);
  void remove_path(PathIndex index);
  void set_routers(PathIndex index, const std::vector<NetworkPath>& routers, std::string error_message);
  void set_rate_limit(std::optional<double> rate_limit_bps);

  /// Closes all faces until resume_paths().
  void pause_paths();
  void resume_paths();
  [[nodiscard]] bool is_paused() const { return is_paused_; }

  void count_received_datagram(const NetworkPath& network_path, ByteSpan datagram);
  void count_sent_datagrams(const NetworkPath& network_path, size_t size_bytes, size_t count);

  /// Reports that the fetch expects no Data at `now`, so that its absence is not a failure of a path.
  void handle_idle_fetch(TimePoint now) { last_idle_time_ = now; }

  /// Opens the alternate routers and the backup paths for a few seconds.
  void probe_all_routers(TimePoint now);

  /// Call it before Consumer::poll(). Returns the next deadline.
  TimePoint poll(TimePoint now);

  [[nodiscard]] size_t get_path_count() const { return paths_.size(); }
  [[nodiscard]] PathStatistics get_statistics(PathIndex index) const;
  [[nodiscard]] std::vector<FaceId> list_faces() const;

  /// Returns the face that represents the path: one that is up, if there is one.
  [[nodiscard]] std::optional<FaceId> find_face(PathIndex index) const {
    return paths_.at(index).routers.find_face();
  }

  /// Returns why the path has no routers, or what happens to its Data packets, or an empty string.
  [[nodiscard]] std::string describe_path_error(PathIndex index) const;

 private:
  /// The state of a path from its stall until its next progress.
  struct Stall {
    TimePoint reconnect_time;
    Duration reconnect_delay{};
    // Since the router was last silent.
    uint64_t lost_packet_count = 0;
    uint64_t data_packet_count = 0;
  };

  struct Path {
    PathOptions options;  ///< Its routers are the initial ones.
    RouterSet routers;
    std::string error_message;  ///< Why the path has no routers.
    std::optional<Stall> stall;
    uint64_t bytes_received = 0;
    uint64_t bytes_sent = 0;
    uint64_t ip_bytes = 0;          ///< Both directions, lost Data included.
    double recent_slice_count = 0;  ///< Innovative slices, with exponential decay.
    bool is_removed = false;

    [[nodiscard]] size_t get_data_packet_size() const;  ///< IP bytes.
    [[nodiscard]] bool is_budget_exhausted() const;
  };

  Path* find_path(const NetworkPath& network_path);
  [[nodiscard]] bool needs_failover(TimePoint now, const Path& path) const;
  void update_path(TimePoint now, Path& path);
  void update_stall(TimePoint now, Path& path, const RouterSet::Deliveries& deliveries);
  void update_rate_limits();

  FaceTable* faces_;
  Consumer* consumer_;
  Duration initial_reconnect_delay_{};
  std::vector<Path> paths_;
  std::optional<double> rate_limit_bps_;
  TimePoint update_time_ = TimePoint::min();
  TimePoint last_idle_time_ = TimePoint::min();
  TimePoint backup_end_time_ = TimePoint::min();
  TimePoint probe_end_time_ = TimePoint::min();
  uint64_t verification_failure_count_ = 0;
  bool is_paused_ = false;
};

}  // namespace rankcast
