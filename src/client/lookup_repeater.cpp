#include "client/lookup_repeater.hpp"

#include <utility>

namespace rankcast {
namespace {

constexpr Duration kLookupRetryDelay = 1s;

}  // namespace

void LookupRepeater::look_up_name(const std::string& name, FetchOutputListener::RecordHandler handler) {
  lookup_ = {name, std::move(handler)};
  start_attempt();
}

void LookupRepeater::start_attempt() {
  lookup_->retry_time = kNoDeadline;
  start_attempt_(lookup_->name, [this](TimePoint now, const Result<RecordPointer>& record) {
    if (record) {
      std::exchange(lookup_, std::nullopt)->handler(now, *record);
      return;
    }
    lookup_->error = record.error();
    lookup_->failure_time = std::min(lookup_->failure_time, now);
    lookup_->retry_time = now + kLookupRetryDelay;
  });
}

Result<TimePoint> LookupRepeater::poll(TimePoint now, Duration timeout) {
  if (!lookup_ || now < lookup_->retry_time) return lookup_ ? lookup_->retry_time : kNoDeadline;
  if (lookup_->failure_time <= now - timeout)
    return make_error(ErrorCode::kUnavailable, "cannot look up {}: {}", lookup_->name,
                      lookup_->error->message);
  start_attempt();
  return now;
}

void LookupRepeater::restart_timeout() {
  if (lookup_) lookup_->failure_time = kNoDeadline;
}

}  // namespace rankcast
