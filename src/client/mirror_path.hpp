// The state of one mirror during one fetch: its record, its requests, and its retries.
#pragma once

#include "client/mirror_source.hpp"
#include "client/path_set.hpp"

namespace rankcast {

class MirrorListener {
 public:
  virtual ~MirrorListener() = default;
  virtual void handle_mirror_generation(TimePoint now, const GenerationKey& key,
                                        std::shared_ptr<const Generation> generation) = 0;

  /// The mirror lacks a generation of the content, or has a wrong one.
  virtual void handle_mirror_rejection(const ContentId& content_id) = 0;
};

class MirrorPath {
 public:
  /// The references outlive the path. `index` is that of a mirror.
  MirrorPath(PathSet& paths, PathIndex index, Consumer& consumer, MirrorListener& listener,
             MirrorRecordQuery query);
  MirrorPath(const MirrorPath&) = delete;
  MirrorPath& operator=(const MirrorPath&) = delete;

  /// Counts the traffic in the PathSet, and discards an expired record. Returns whether the path is usable.
  bool update_state(TimePoint now);

  /// Requests the record if that is due.
  void refresh_record(TimePoint now);
  void discard_record();
  void reject_record(TimePoint now, const Error& error);

  /// Returns whether the console lacks a key. retry_refusal() forgets that, after a renewal of the token.
  [[nodiscard]] bool has_refusal() const {
    return get_error() && get_error()->code == ErrorCode::kNotEntitled;
  }
  void retry_refusal();

  /// Takes at most `max_count` generations from the consumer for a free connection, and returns their bytes.
  size_t start_request(TimePoint now, GenerationIndex max_count, TakenGenerations selection);

  /// Both cancel requests. The first returns their missing generations to the consumer.
  void return_requests();
  void cancel_content(const ContentId& content_id);

  /// Gives the consumer one request that `idle_mirror` would complete much sooner. Returns false if none is.
  bool return_slow_request(TimePoint now, const MirrorPath& idle_mirror);

  [[nodiscard]] PathIndex get_index() const { return index_; }
  [[nodiscard]] MirrorSource& get_source() const { return *source_; }
  [[nodiscard]] const std::optional<MirrorAnswer>& get_answer() const { return answer_; }
  [[nodiscard]] bool has_answered() const { return has_answered_; }
  [[nodiscard]] bool has_requests() const;

  /// Returns when the last bytes arrived that were correct or, before any error, not yet verified.
  [[nodiscard]] TimePoint get_progress_time() const { return progress_time_; }

  /// Is empty while the mirror works.
  [[nodiscard]] const std::optional<Error>& get_error() const {
    return (record_retry_.error ? record_retry_ : range_retry_).error;
  }

 private:
  struct RangeRequest {
    MirrorRangeQuery query;  ///< Its range has the generations that are missing.
    MirrorRequest handle;    ///< Null if the connection is free.
    TimePoint start_time;
    TimePoint generation_start_time;  ///< Of its first missing generation.
    GenerationIndex count = 0;        ///< Of its generations at `start_time`.
    GenerationIndex max_count = 2;    ///< For the next request. It follows the rate of the connection.
  };

  struct RetryState {
    TimePoint next_time = TimePoint::min();
    int failure_count = 0;
    std::optional<Error> error;

    void record_failure(TimePoint now, const Error& new_error);
  };

  void handle_answer(TimePoint now, Result<MirrorAnswer> answer);
  void handle_generation(TimePoint now, RangeRequest& request, std::shared_ptr<const Generation> generation);
  void handle_request_end(TimePoint now, RangeRequest& request, const Result<>& result);
  void return_request(RangeRequest& request);

  /// Returns how many more generations the budget permits. At 0, it marks the budget as exhausted.
  uint64_t check_budget();

  PathSet* paths_;
  PathIndex index_;
  MirrorSource* source_;
  Consumer* consumer_;
  MirrorListener* listener_;
  MirrorRecordQuery query_;
  uint64_t received_bytes_;  ///< Of the source, at the last update. So is the next.
  uint64_t sent_bytes_;
  std::optional<MirrorAnswer> answer_;
  MirrorRecordQuery version_query_ = query_;  ///< For the target of a channel, once an answer has named it.
  std::optional<Digest> content_secret_;      ///< It outlasts the answer.
  bool has_answered_ = false;
  MirrorRequest record_request_;
  RetryState record_retry_;
  std::array<RangeRequest, kMirrorConnectionCount> requests_;
  RetryState range_retry_;
  Duration generation_duration_{};  ///< Of the last generation that has arrived or was too slow.
  TimePoint progress_time_ = TimePoint::min();
};

}  // namespace rankcast
