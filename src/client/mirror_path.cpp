#include "client/mirror_path.hpp"

#include <utility>

namespace rankcast {
namespace {

/// A running fetch notices a withdrawal or a new target of its channel within this time.
constexpr Duration kRecordRefreshInterval = 60s;

/// At the end of a fetch, a slow connection delays it by about this time. A shorter request would spend more
/// of its time on its round trip.
constexpr Duration kTargetRequestDuration = 2s;

/// A request moves to an idle mirror once a generation has taken this many times as long as there. If the
/// console's own link is slow, each move thus multiplies the time until the next.
constexpr int kSlowRequestFactor = 4;

/// A commit without a confirmation of the origins waits this long for a mirror, which may have a newer
/// record.
constexpr Duration kRecordAnswerTimeout = 5s;

/// A smaller change of MirrorSource::get_clock_offset() can be a preemption between its two clocks.
constexpr Duration kMinClockStep = 1s;

constexpr Duration kFirstMirrorRetryDelay = 250ms;
constexpr int kMaxMirrorRetryDoublings = 5;

}  // namespace

void MirrorPath::RetryState::record_failure(TimePoint now, const Error& new_error) {
  error = new_error;
  // The connections of a mirror often fail together, which counts once.
  if (now >= next_time)
    next_time = now + apply_doublings(kFirstMirrorRetryDelay, failure_count++, kMaxMirrorRetryDoublings);
}

MirrorPath::MirrorPath(PathSet& paths, PathIndex index, Consumer& consumer, MirrorListener& listener,
                       MirrorRecordQuery query)
    : paths_(&paths),
      index_(index),
      source_(paths.get_options(index).mirror.get()),
      consumer_(&consumer),
      listener_(&listener),
      query_(std::move(query)),
      received_bytes_(source_->get_received_bytes()),
      sent_bytes_(source_->get_sent_bytes()) {}

bool MirrorPath::update_state(TimePoint now) {
  const uint64_t received_bytes = source_->get_received_bytes() - received_bytes_;
  const uint64_t sent_bytes = source_->get_sent_bytes() - sent_bytes_;
  received_bytes_ += received_bytes;
  sent_bytes_ += sent_bytes;
  paths_->count_mirror_bytes(index_, received_bytes, sent_bytes);
  // A generation can take longer than the timeout on a slow link.
  const auto is_first_attempt = [](const RangeRequest& request) {
    return request.handle && !request.is_retry;
  };
  if (received_bytes > 0 && !record_request_ && std::ranges::any_of(requests_, is_first_attempt))
    progress_time_ = now;
  const Duration clock_offset = source_->get_clock_offset();
  if (const Duration step = clock_offset - std::exchange(clock_offset_, clock_offset);
      step >= kMinClockStep) {
    if (answer_) answer_->expiry_time -= step;
    record_request_.reset();
    record_retry_.next_time = TimePoint::min();
  }
  const bool is_enabled = paths_->is_path_enabled(index_);
  // A disabled path cannot learn of a withdrawal.
  if (answer_ && (now >= answer_->expiry_time || (!is_enabled && now >= record_retry_.next_time)))
    answer_.reset();
  return is_enabled;
}

void MirrorPath::refresh_record(TimePoint now) {
  if (record_request_ || now < record_retry_.next_time) return;
  record_request_ = source_->request_record(query_, std::bind_front(&MirrorPath::handle_answer, this));
  record_request_time_ = now;
}

bool MirrorPath::is_answer_expected(TimePoint now) const {
  return record_request_ && !record_retry_.error && now < record_request_time_ + kRecordAnswerTimeout;
}

void MirrorPath::handle_answer(TimePoint now, Result<MirrorAnswer> answer) {
  record_request_.reset();
  has_answered_ = true;
  if (!answer) {
    if (answer.error().code != ErrorCode::kUnavailable) answer_.reset();
    record_retry_.record_failure(now, answer.error());
    return;
  }
  record_retry_.error.reset();
  record_retry_.next_time =
      now + std::clamp((answer->expiry_time - now) / 2, kFirstMirrorRetryDelay, kRecordRefreshInterval);
  version_query_.name = answer->records.back().get_name();
  content_secret_ = answer->content_secret;
  answer_ = std::move(*answer);
}

void MirrorPath::discard_record() {
  record_request_.reset();
  answer_.reset();
  has_answered_ = false;
  record_retry_.next_time = TimePoint::min();
}

void MirrorPath::reject_record(TimePoint now, const Error& error) {
  answer_.reset();
  record_retry_.next_time = now;
  record_retry_.record_failure(now, error);
}

void MirrorPath::handle_token_renewal() {
  if (!may_need_token()) return;
  discard_record();
  record_retry_ = range_retry_ = {};
}

bool MirrorPath::has_requests() const {
  return std::ranges::any_of(requests_,
                             [](const RangeRequest& request) { return request.handle != nullptr; });
}

uint64_t MirrorPath::check_budget() {
  const uint64_t count = paths_->get_mirror_budget(index_) / kGenerationBytes;
  uint64_t requested_count = 0;
  for (const RangeRequest& request : requests_) {
    if (request.handle) requested_count += request.query.range.end - request.query.range.begin;
  }
  if (count == 0 && requested_count == 0) paths_->charge_budget(index_, 2 * kGenerationBytes);
  return count - std::min(count, requested_count);
}

size_t MirrorPath::start_request(TimePoint now, GenerationIndex max_count, TakenGenerations selection) {
  auto* request = std::ranges::find_if(requests_, [](const RangeRequest& other) { return !other.handle; });
  if (request == requests_.end() || !has_answered_ || now < range_retry_.next_time) return 0;
  // A failing mirror keeps few generations from the routers and the other mirrors.
  if (range_retry_.failure_count > 0 && has_requests()) return 0;
  max_count = source_->ignores_ranges() ? UINT16_MAX : std::min(max_count, request->max_count);
  max_count = static_cast<GenerationIndex>(std::min<uint64_t>(max_count, check_budget()));
  if (max_count == 0) return 0;
  const std::optional<ContentRange> taken =
      consumer_->take_range(selection, [&](const Manifest& content, GenerationIndex begin) {
        return std::min(begin + max_count, source_->get_range_end(content, begin));
      });
  if (!taken) return 0;
  request->query = {taken->content, taken->range, version_query_, content_secret_};
  request->is_retry = range_retry_.failure_count > 0;
  request->start_time = request->generation_start_time = now;
  request->count = taken->range.end - taken->range.begin;
  request->handle = source_->request_range(
      request - requests_.begin(), request->query,
      [this, request](TimePoint time, std::shared_ptr<const Generation> generation) {
        handle_generation(time, *request, std::move(generation));
      },
      [this, request](TimePoint time, const Result<>& result) {
        handle_request_end(time, *request, result);
      });
  const ContentLayout layout(taken->content->size_bytes);
  return ((taken->range.end - 1 - taken->range.begin) * kGenerationBytes) +
         layout.get_generation_size(taken->range.end - 1);
}

void MirrorPath::handle_generation(TimePoint now, RangeRequest& request,
                                   std::shared_ptr<const Generation> generation) {
  progress_time_ = now;
  range_retry_ = {};
  generation_duration_ = now - std::exchange(request.generation_start_time, now);
  const GenerationKey key{request.query.content->content_id, request.query.range.begin++};
  listener_->handle_mirror_generation(now, key, std::move(generation));
}

void MirrorPath::handle_request_end(TimePoint now, RangeRequest& request, const Result<>& result) {
  return_request(request);
  if (result) {
    const auto count = static_cast<GenerationIndex>(
        1 + (request.count * kTargetRequestDuration / std::max<Duration>(now - request.start_time, 1ms)));
    // The round trip of a short request hides the rate.
    request.max_count =
        now - request.start_time < kTargetRequestDuration ? std::max(request.max_count, count) : count;
    return;
  }
  range_retry_.record_failure(now, result.error());
  if (result.error().code == ErrorCode::kUnavailable) return;
  // The name may have another content by now.
  if (answer_) record_retry_.next_time = std::min(record_retry_.next_time, range_retry_.next_time);
  // A rate limiter uses the status of a missing file too, and a cache can have had an outdated one.
  if (!rejection_messages_.insert(result.error().message).second)
    listener_->handle_mirror_rejection(request.query.content->content_id);
}

void MirrorPath::return_request(RangeRequest& request) {
  if (!std::exchange(request.handle, nullptr)) return;
  const auto& [content, range, version, content_secret] = request.query;
  if (range.begin < range.end && ContentLayout(content->size_bytes).is_hash_page(range.begin)) {
    consumer_->request_generation(content, range.begin);
  } else {
    consumer_->request_range(content, range.begin, range.end);
  }
}

void MirrorPath::return_requests() {
  for (RangeRequest& request : requests_) return_request(request);
}

bool MirrorPath::return_slow_request(TimePoint now, const MirrorPath& idle_mirror) {
  const Duration timeout =
      std::max(kTargetRequestDuration, kSlowRequestFactor * idle_mirror.generation_duration_);
  for (RangeRequest& request : requests_) {
    if (!request.handle || now < request.generation_start_time + timeout) continue;
    generation_duration_ = std::max(generation_duration_, now - request.generation_start_time);
    request.max_count = 1;
    return_request(request);
    return true;
  }
  return false;
}

void MirrorPath::cancel_content(const ContentId& content_id) {
  for (RangeRequest& request : requests_) {
    if (request.handle && request.query.content->content_id == content_id) request.handle.reset();
  }
}

}  // namespace rankcast
