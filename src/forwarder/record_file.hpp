// Keeps the catalog's current records beside the disk tier, so that a router that restarts without a
// reachable origin still serves it. Worker 0 calls it; the file is read, verified and written on the
// executor.
#pragma once

#include "control_plane/routing_agent.hpp"
#include "forwarder/router_options.hpp"

namespace rankcast {

class RecordFile {
 public:
  RecordFile(const DiskCacheOptions& options, RoutingAgent& routing)
      : file_system_(options.file_system),
        executor_(options.executor),
        path_(options.directory / "rankcast-cache.records"),
        routing_(&routing) {}

  /// Call it when the catalog or the routes have changed.
  void schedule_write(TimePoint now) { write_time_ = std::max(now, earliest_write_time_); }

  /// Returns false if the file may have records that the catalog lacks.
  [[nodiscard]] bool is_covered() const { return state_ == State::kCovered; }

  /// Call it after RoutingAgent::poll(). Returns the next deadline.
  TimePoint poll(TimePoint now);

 private:
  enum class State : uint8_t {
    kUnread,  ///< The file may have records that the catalog lacks.
    kBusy,
    kCovered,
  };

  void start_read();
  void start_write(TimePoint now);

  FileSystem* file_system_;
  Executor* executor_;
  std::filesystem::path path_;
  RoutingAgent* routing_;
  State state_ = State::kUnread;
  std::optional<uint64_t> written_revision_;
  TimePoint write_time_ = kNoDeadline;
  TimePoint earliest_write_time_ = TimePoint::min();
};

}  // namespace rankcast
