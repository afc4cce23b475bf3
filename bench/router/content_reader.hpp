// The requests of one console on one face. It compares each slice with the published bytes instead of
// decoding, which costs a fraction of a real console's CPU time.
#pragma once

#include <deque>

#include "bench/router/load_thread.hpp"
#include "face/face_table.hpp"

namespace rankcast {

inline constexpr double kIpBytesPerSlice = 1220;

class ContentReader {
 public:
  /// `thread` and `faces` outlive the reader.
  ContentReader(LoadThread& thread, FaceTable& faces, size_t client_index);

  void open_face(const NetworkPath& path) { face_id_ = faces_->open_face(path); }
  [[nodiscard]] FaceId get_face_id() const { return face_id_; }

  /// Sends the requests that are due. Returns the time of the next retry or declaration.
  TimePoint send_requests(TimePoint now);

  void set_session_state(TimePoint now, bool has_session);
  void handle_directory_reply(TimePoint now, ByteSpan bytes);
  void handle_slice(uint64_t tag, const ReceivedSlice& slice);
  void handle_request_ready(TimePoint now, uint64_t tag);
  void handle_nack(TimePoint now, uint64_t tag, const Nack& nack);

  /// Returns the `client_index` of the reader that has sent the Interest.
  static size_t get_client_index(uint64_t tag) { return tag >> 32; }

  [[nodiscard]] TimePoint get_start_time() const { return start_time_; }

  /// Returns the time from the start to the first session, or nullopt if there was none.
  [[nodiscard]] std::optional<Duration> get_connect_delay() const { return connect_delay_; }

  /// The same for the first resolved name.
  [[nodiscard]] std::optional<Duration> get_resolve_delay() const { return resolve_delay_; }

  [[nodiscard]] ServiceState get_service_state() const { return faces_->find_face(face_id_)->service.state; }

  /// Returns whether the router has made the console wait since the warm-up.
  [[nodiscard]] bool has_waited() const { return has_waited_; }

  /// Returns the content bytes since the warm-up.
  [[nodiscard]] uint64_t get_measured_bytes() const { return measured_bytes_; }

  /// Returns rate x (1 - loss) of the access link, which is infinite without an emulated one.
  [[nodiscard]] double get_capacity_bps() const {
    return thread_->options->access_links.sample_link(client_index_).get_capacity_bps({});
  }

 private:
  struct Request {
    size_t unit_index = 0;
    StripeCounts missing_counts{};
    size_t missing_count = 0;
    TimePoint send_time;
    TimePoint retry_time = kNoDeadline;
  };
  enum class NameState : uint8_t { kUnresolved, kResolving, kResolved };

  Request* find_request(uint64_t tag);
  void send_interest(TimePoint now, size_t request_index);
  void schedule_retry(Request& request, TimePoint retry_time);
  TimePoint declare_demand(TimePoint now);
  void update_window(TimePoint now);
  void add_request(TimePoint now);

  LoadThread* thread_;
  FaceTable* faces_;
  size_t client_index_;
  FaceId face_id_{};
  std::deque<Request> requests_;
  uint32_t first_serial_number_ = 0;  // Of `requests_.front()`.
  size_t next_unit_index_ = 0;
  size_t remaining_unit_count_ = SIZE_MAX;
  size_t outstanding_slice_count_ = 0;
  double window_slices_ = 0;
  double mean_wait_s_ = 0;
  TimePoint window_time_;
  TimePoint retry_time_ = kNoDeadline;
  TimePoint start_time_;
  std::optional<Duration> connect_delay_;
  std::optional<Duration> resolve_delay_;
  uint64_t measured_bytes_ = 0;
  uint64_t received_bytes_ = 0;
  ServiceDemand demand_;
  TimePoint fetch_start_time_;
  TimePoint demand_time_ = kNoDeadline;  // Of the next declaration.
  bool has_waited_ = false;
  uint64_t directory_request_id_ = 0;
  NameState name_state_ = NameState::kUnresolved;
  bool has_session_ = false;
};

/// A FaceTable that passes its callbacks to readers.
class ReaderTable : FaceListener, SliceHandler {
 public:
  explicit ReaderTable(LoadThread& thread);

  FaceTable faces;

 private:
  virtual ContentReader& get_reader_by_index(size_t client_index) = 0;
  virtual ContentReader& get_reader_by_face(FaceId face_id) = 0;
  ContentReader& get_reader_by_tag(uint64_t tag) {
    return get_reader_by_index(ContentReader::get_client_index(tag));
  }

  void handle_face_up(TimePoint now, FaceId face_id) override {
    get_reader_by_face(face_id).set_session_state(now, true);
  }
  void handle_face_down(TimePoint now, FaceId face_id) override {
    ++thread_->get_counters()[LoadCounter::kSilences];
    get_reader_by_face(face_id).set_session_state(now, false);
  }
  void handle_face_liveness(TimePoint /*now*/, FaceId /*face_id*/, FaceState state) override {
    if (state == FaceState::kSilent) ++thread_->get_counters()[LoadCounter::kSilences];
  }
  void handle_message(TimePoint now, FaceId face_id, MessageChannel channel, ByteSpan bytes) override {
    if (channel == MessageChannel::kDirectory) get_reader_by_face(face_id).handle_directory_reply(now, bytes);
  }
  void handle_slice(TimePoint /*now*/, uint64_t tag, const ReceivedSlice& slice) override {
    get_reader_by_tag(tag).handle_slice(tag, slice);
  }
  void handle_late_slice(FaceId /*face_id*/) override {}
  void handle_request_waiting(TimePoint /*now*/, uint64_t /*tag*/) override {}
  void handle_request_ready(TimePoint now, uint64_t tag) override {
    get_reader_by_tag(tag).handle_request_ready(now, tag);
  }
  void handle_nack(TimePoint now, uint64_t tag, const Nack& nack) override {
    get_reader_by_tag(tag).handle_nack(now, tag, nack);
  }

  LoadThread* thread_;
};

}  // namespace rankcast
