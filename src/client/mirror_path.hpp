// The state of one mirror during one fetch: its record, its requests, and its retries.
#pragma once

#include <set>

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

  /// Counts the traffic in the PathSet, and discards an outdated record. Returns whether the path is usable.
  bool update_state(TimePoint now);

  /// Requests the record if that is due.
  void refresh_record(TimePoint now);
  void discard_record();
  void reject_record(TimePoint now, const Error& error);

  /// Returns whether the console lacks a key.
  [[nodiscard]] bool has_refusal() const {
    return get_error() && get_error()->code == ErrorCode::kNotEntitled;
  }

  /// Returns whether another token could end the error. For that of another issuer, the record seems absent.
  [[nodiscard]] bool may_need_token() const {
    return has_refusal() || (record_retry_.error && record_retry_.error->code == ErrorCode::kNotFound);
  }
  void handle_token_renewal();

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
  [[nodiscard]] bool is_refreshing_record() const { return record_request_ != nullptr; }

  /// Returns whether a request for the record is recent, and follows no failed one.
  [[nodiscard]] bool is_answer_expected(TimePoint now) const;

  /// Returns whether the last request for the record has had no usable response.
  [[nodiscard]] bool is_unreachable() const {
    return record_retry_.error && record_retry_.error->code == ErrorCode::kUnavailable && !answer_;
  }

  /// Of the requests for generations since the last successful one.
  [[nodiscard]] int get_failure_count() const { return range_retry_.failure_count; }

  /// Returns when the last bytes arrived that were correct or, unless they repeat a failed request, not yet
  /// verified.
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
    bool is_retry = false;
    GenerationIndex count = 0;      ///< Of its generations at `start_time`.
    GenerationIndex max_count = 2;  ///< For the next request. It follows the rate of the connection.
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
  Duration clock_offset_ = source_->get_clock_offset();  ///< At the last update.
  MirrorRequest record_request_;
  TimePoint record_request_time_;
  RetryState record_retry_;
  std::array<RangeRequest, kMirrorConnectionCount> requests_;
  RetryState range_retry_;
  std::set<std::string> rejection_messages_;  ///< Each names the missing or wrong file.
  Duration generation_duration_{};            ///< Of the last generation that has arrived or was too slow.
  TimePoint progress_time_ = TimePoint::min();
};

}  // namespace rankcast
