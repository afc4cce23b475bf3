// Decides which faces a fetch has open and how fast each may receive: failover between the routers of a path,
// backup paths, byte budgets and the total rate limit. See journal/client-paths.md.
#pragma once

#include "client/path_options.hpp"
#include "consumer/consumer.hpp"

namespace rankcast {

class PathSet {
 public:
  PathSet(FaceTable& faces, Consumer& consumer) : faces_(&faces), consumer_(&consumer) {}

  PathIndex add_path(PathOptions options);
  void remove_path(PathIndex index);
  void set_routers(PathIndex index, std::vector<NetworkPath> routers, std::string problem);
  void set_rate_limit(std::optional<double> rate_limit_bps);

  /// Closes all faces until resume_paths().
  void pause_paths();
  void resume_paths();
  [[nodiscard]] bool is_paused() const { return is_paused_; }

  void count_received_datagram(TimePoint now, const NetworkPath& network_path, ByteSpan datagram);
  void count_sent_datagrams(const NetworkPath& network_path, size_t size_bytes, size_t count);

  /// Reports that the fetch expects no Data at `now`, so that its absence is not a failure of a path.
  void handle_idle_fetch(TimePoint now) { last_idle_time_ = now; }

  /// Call it before Consumer::poll(). Returns the next deadline.
  TimePoint poll(TimePoint now);

  [[nodiscard]] size_t get_path_count() const { return paths_.size(); }
  [[nodiscard]] PathStatistics get_statistics(PathIndex index) const;
  [[nodiscard]] const std::string& get_local_problem(PathIndex index) const {
    return paths_.at(index).problem;
  }
  [[nodiscard]] std::vector<FaceId> list_faces() const;

  /// Returns the face that represents the path: one that is up, if there is one.
  [[nodiscard]] std::optional<FaceId> find_face(PathIndex index) const;

 private:
  struct Path {
    PathOptions options;
    std::string problem;                          ///< Why the path has no routers.
    std::vector<std::optional<FaceId>> face_ids;  ///< One per router.
    size_t router_index = 0;                      ///< The router that has delivered the last Data.
    TimePoint open_time;                          ///< When the newest face was opened.
    TimePoint last_data_time = TimePoint::min();
    uint64_t bytes_received = 0;
    uint64_t bytes_sent = 0;
    uint64_t ip_bytes = 0;           ///< Both directions, lost Data included.
    double recent_packet_count = 0;  ///< Data packets, with exponential decay.
    uint64_t lost_packet_count = 0;  ///< Over the current sessions, at the last update.
    bool is_removed = false;

    [[nodiscard]] size_t count_faces() const;
    [[nodiscard]] size_t get_data_packet_size() const;  ///< IP bytes.
    [[nodiscard]] bool is_budget_exhausted() const;
  };

  struct RouterLocation {
    Path* path = nullptr;
    size_t router_index = 0;
  };

  RouterLocation find_router(const NetworkPath& network_path);
  [[nodiscard]] Duration get_rtt(const Path& path) const;
  [[nodiscard]] bool is_stalled(TimePoint now, const Path& path) const;
  void count_lost_packets(Path& path);
  void update_faces(TimePoint now, Path& path);
  void open_next_face(TimePoint now, Path& path);
  void close_faces(Path& path, std::optional<size_t> retained_router_index = std::nullopt);
  void update_rate_limits();
  [[nodiscard]] bool needs_periodic_update() const;

  FaceTable* faces_;
  Consumer* consumer_;
  std::vector<Path> paths_;
  std::optional<double> rate_limit_bps_;
  TimePoint update_time_ = TimePoint::min();
  TimePoint last_idle_time_ = TimePoint::min();
  TimePoint backup_end_time_ = TimePoint::min();
  TimePoint distrust_end_time_ = TimePoint::min();  ///< Until then, Data does not prove that a path works.
  uint64_t verification_failure_count_ = 0;
  bool is_paused_ = false;
};

}  // namespace rankcast
