// Repeats a lookup until a server has answered it, for an output that must not take a failure for the absence
// of the name.
#pragma once

#include "client/fetch_output.hpp"
#include "content/name_record.hpp"

namespace rankcast {

class LookupRepeater {
 public:
  /// The record is nullptr if a server has answered without it.
  using AttemptHandler = std::function<void(TimePoint, const Result<RecordPointer>&)>;
  using Attempt = std::function<void(const std::string& name, const AttemptHandler&)>;

  explicit LookupRepeater(Attempt start_attempt) : start_attempt_(std::move(start_attempt)) {}

  void look_up_name(const std::string& name, FetchOutputListener::RecordHandler handler);

  /// The caller cancels the running attempt.
  void cancel_lookup() { lookup_.reset(); }

  /// Returns the next deadline, or the last error once the attempts have failed for `timeout`.
  Result<TimePoint> poll(TimePoint now, Duration timeout);

  /// Follows a time in which no attempt could run.
  void restart_timeout();
  [[nodiscard]] bool is_running() const { return lookup_.has_value(); }
  [[nodiscard]] bool has_failed_attempt() const { return lookup_ && lookup_->error; }

 private:
  struct Lookup {
    std::string name;
    FetchOutputListener::RecordHandler handler;
    std::optional<Error> error;            ///< Of the last attempt.
    TimePoint failure_time = kNoDeadline;  ///< Of the first attempt.
    TimePoint retry_time = kNoDeadline;
  };

  void start_attempt();

  Attempt start_attempt_;
  std::optional<Lookup> lookup_;
};

}  // namespace rankcast
