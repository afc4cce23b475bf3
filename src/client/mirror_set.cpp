#include "client/mirror_set.hpp"

#include <climits>
#include <cmath>
#include <utility>

#include "entitlement/credentials.hpp"

namespace rankcast {
namespace {

/// Covers the handshake of a path's first router, of an alternate router, and over TCP.
constexpr Duration kSilentRouterTimeout = 1s;

/// A router that responds may have to wait for its upstream.
constexpr Duration kRespondingRouterTimeout = kEndpointDeliveryTimeout;

/// What a full port costs besides its announced waits: the fetch's first second has only an equal share, and
/// the mirror's connections need about as long to reach the link's rate.
constexpr Duration kUnannouncedWait = 2s;

/// Under a rate limit, a request has the bytes of this time, but at least one generation.
constexpr Duration kPacedRequestDuration = 250ms;

Result<std::optional<NameKeys>> get_name_keys(const std::shared_ptr<const TrustStore>& trust_store,
                                              const std::shared_ptr<Credentials>& credentials,
                                              const std::string& name) {
  if (trust_store->find_restriction(name) == nullptr) return std::nullopt;
  if (!credentials)
    return make_error(ErrorCode::kNotEntitled, "{} is restricted: no token was given (--token)", name);
  const Credentials::State state = credentials->get_state();
  if (std::optional<NameKeys> keys = credentials->find_name_keys(name)) return keys;
  if (state.is_renewing) return make_error(ErrorCode::kUnavailable, "the token has not arrived yet");
  return make_error(ErrorCode::kNotEntitled, "{} is restricted: {}", name,
                    state.token ? "the token is valid only for " + state.token->name_prefix
                                : "no token is available: " + std::string(state.error_message));
}

}  // namespace

MirrorSet::MirrorSet(ClientConnection& connection, const FetchOptions& options, MirrorListener& listener)
    : paths_(&connection.get_paths()),
      consumer_(&connection.get_consumer()),
      resolver_(&connection.get_resolver()),
      listener_(&listener),
      credentials_(options.credentials),
      query_{options.name.substr(0, options.name.find('@')), options.trust_store,
             std::bind_front(get_name_keys, options.trust_store, options.credentials)},
      router_progress_time_(consumer_->get_last_progress_time()) {}

void MirrorSet::add_new_mirrors() {
  for (; known_path_count_ < paths_->get_path_count(); ++known_path_count_) {
    if (paths_->get_options(known_path_count_).mirror)
      mirrors_.emplace_back(*paths_, known_path_count_, *consumer_, *listener_, query_);
  }
}

TimePoint MirrorSet::poll(TimePoint now, const MirrorDemand& demand) {
  add_new_mirrors();
  if (mirrors_.empty()) return kNoDeadline;
  if (paths_->is_paused()) {
    end_requests(now);
    poll_time_.reset();
    return kNoDeadline;
  }
  update_router_state(now, demand);
  update_refusal();
  renew_refused_token(now);
  // A router without the origins has only the last record that it knows.
  const bool needs_record = replaces_routers_ || is_waiting_for_turn_ ||
                            (resolver_->has_final_answer(now) && !are_mirrors_overruled());
  // Under a rate limit, the first mirror gets each turn, so that must be one that works.
  std::vector<std::reference_wrapper<MirrorPath>> ordered_mirrors(mirrors_.begin(), mirrors_.end());
  std::ranges::stable_sort(ordered_mirrors, {}, [](const MirrorPath& mirror) {
    return std::pair(mirror.is_unreachable(), mirror.get_failure_count());
  });
  for (MirrorPath& mirror : ordered_mirrors) {
    const bool is_usable = mirror.update_state(now);
    if (is_usable && needs_record) mirror.refresh_record(now);
    if (is_usable && (replaces_routers_ || is_wait_too_long(now, mirror))) {
      start_requests(now, mirror, demand.remaining_count);
      take_slow_requests(now, mirror, demand.remaining_count);
    } else {
      mirror.return_requests();
    }
  }
  update_resolver(now);
  return now < pacing_time_ ? std::min(pacing_time_, now + kPathUpdateInterval) : now + kPathUpdateInterval;
}

void MirrorSet::update_router_state(TimePoint now, const MirrorDemand& demand) {
  if (!listening_start_time_) listening_start_time_ = now;
  const std::optional<TimePoint> previous_time = std::exchange(poll_time_, now);
  if (is_waiting_for_turn_) total_wait_ += now - previous_time.value_or(now);
  is_waiting_for_turn_ = paths_->is_waiting_for_turn();
  const TimePoint progress_time = consumer_->get_last_progress_time();
  // Only the routers end a replacement, so that each step of an update does not wait for them again.
  if (std::exchange(router_progress_time_, progress_time) != progress_time || is_waiting_for_turn_ ||
      demand.is_waiting_at_router || !previous_time || (!demand.needs_routers && !replaces_routers_))
    stall_start_time_ = now;
  const Duration timeout = resolver_->has_responsive_path() ? kRespondingRouterTimeout : kSilentRouterTimeout;
  const bool is_stalled =
      now >= stall_start_time_ + timeout || (replaces_routers_ && stall_start_time_ < now);
  replaces_routers_ = is_stalled || !paths_->has_router_path();
}

void MirrorSet::update_refusal() {
  const std::shared_ptr<const Token> token = credentials_ ? credentials_->get_state().token : nullptr;
  const std::optional<ErrorCode> code = resolver_->find_authoritative_refusal();
  if (resolver_->has_current_path() ||
      (!code && refusal_code_ == ErrorCode::kNotEntitled && token != refused_token_)) {
    refusal_code_.reset();
  } else if (code && !std::exchange(refusal_code_, code)) {
    refused_token_ = token;
  }
}

void MirrorSet::renew_refused_token(TimePoint now) {
  if (!credentials_) return;
  if (is_awaiting_token_ && !credentials_->get_state().is_renewing) {
    is_awaiting_token_ = false;
    next_renewal_time_ = now + kRefusalRenewalInterval;
    for (MirrorPath& mirror : mirrors_) mirror.handle_token_renewal();
  } else if (!is_awaiting_token_ && now >= next_renewal_time_ &&
             std::ranges::any_of(mirrors_, &MirrorPath::may_need_token)) {
    is_awaiting_token_ = true;
    credentials_->request_renewal();
  }
}

bool MirrorSet::is_wait_too_long(TimePoint now, const MirrorPath& mirror) const {
  // TCP does not yield to other traffic, so a background fetch prefers to wait.
  if (!is_waiting_for_turn_ || !mirror.get_answer() || !mirror.get_answer()->max_wait ||
      paths_->get_options(mirror.get_index()).is_backup || paths_->is_background())
    return false;
  // A wait that has become shorter because of the mirror must not abort its requests.
  const Duration remaining_wait = std::max(paths_->get_service().start_time, now) - now;
  return mirror.has_requests() ||
         kUnannouncedWait + total_wait_ + remaining_wait > *mirror.get_answer()->max_wait;
}

void MirrorSet::start_requests(TimePoint now, MirrorPath& mirror, size_t remaining_count) {
  // The consumer keeps a part of the window, whose requests show when the routers deliver again. The last
  // requests shrink, so that all connections end together.
  auto max_count = static_cast<double>(std::min(consumer_->get_max_active_generations(), remaining_count)) /
                   (kMirrorConnectionCount + 1);
  const double bytes_per_second =
      paths_->get_rate_limit().value_or(INFINITY) / CHAR_BIT / kMirrorTrafficFactor;
  max_count = std::min(max_count, bytes_per_second * to_seconds(kPacedRequestDuration) / kGenerationBytes);
  while (now >= pacing_time_) {
    // A router that responds keeps its requests for as long as the mirror has other work, or is down.
    const TakenGenerations selection =
        resolver_->has_responsive_path() && (mirror.has_requests() || mirror.is_unreachable())
            ? TakenGenerations::kUnrequested
            : TakenGenerations::kAny;
    const size_t size_bytes =
        mirror.start_request(now, static_cast<GenerationIndex>(std::max(max_count, 1.0)), selection);
    if (size_bytes == 0) return;
    paced_request_time_ = now;
    pacing_time_ = now + from_seconds(static_cast<double>(size_bytes) / bytes_per_second);
  }
}

void MirrorSet::take_slow_requests(TimePoint now, MirrorPath& mirror, size_t remaining_count) {
  if (mirror.has_requests() || !mirror.get_answer() || mirror.get_error() || now < pacing_time_) return;
  for (MirrorPath& other : mirrors_) {
    if (!other.return_slow_request(now, mirror)) continue;
    start_requests(now, mirror, remaining_count);
    return;
  }
}

void MirrorSet::update_resolver(TimePoint now) {
  MirrorSupport support = MirrorSupport::kNone;
  bool is_answer_expected = false;
  bool has_recent_answer = false;
  if (!are_mirrors_overruled()) {
    for (MirrorPath& mirror : mirrors_) {
      is_answer_expected |= mirror.is_answer_expected(now);
      if (!mirror.get_answer()) continue;
      if (const Result<> result = resolver_->accept_mirror_records(mirror.get_answer()->records)) {
        support = MirrorSupport::kProvisional;
        has_recent_answer |= !mirror.is_refreshing_record();
      } else {
        mirror.reject_record(now, result.error());
      }
    }
  }
  const bool have_all_answered =
      now >= *listening_start_time_ + kPathConnectionTimeout ||
      (!paths_->has_router_path() && std::ranges::all_of(mirrors_, &MirrorPath::has_answered));
  if (support != MirrorSupport::kNone && have_all_answered && !resolver_->has_responsive_path())
    support = MirrorSupport::kFinal;
  if (is_answer_expected && !has_recent_answer) support = MirrorSupport::kPending;
  resolver_->set_mirror_support(support);
}

void MirrorSet::end_requests(TimePoint now) {
  for (MirrorPath& mirror : mirrors_) {
    mirror.update_state(now);
    mirror.return_requests();
  }
  discard_records();
}

void MirrorSet::cancel_content(const ContentId& content_id) {
  for (MirrorPath& mirror : mirrors_) mirror.cancel_content(content_id);
}

void MirrorSet::discard_records() {
  for (MirrorPath& mirror : mirrors_) mirror.discard_record();
  listening_start_time_.reset();
  resolver_->set_mirror_support(MirrorSupport::kNone);
}

void MirrorSet::look_up_name(const std::string& name, const LookupRepeater::AttemptHandler& handler) {
  continue_lookup(find_usable_mirror(0), name, handler, make_error(ErrorCode::kUnavailable, "no response"));
}

void MirrorSet::continue_lookup(size_t mirror_index, const std::string& name,
                                const LookupRepeater::AttemptHandler& handler,
                                const Result<RecordPointer>& result) {
  const auto handle_answer = [=, this](TimePoint now, const Result<MirrorAnswer>& answer) {
    // The answer of any mirror without the record proves its absence.
    const bool is_unknown = !result && !answer && answer.error().code == ErrorCode::kUnavailable;
    const Result<RecordPointer> next_result =
        is_unknown ? tl::unexpected(answer.error()) : Result<RecordPointer>();
    if (answer && query_.trust_store->verify_record(answer->records.front(), RecordStage::kCommitted)) {
      handler(now, std::make_shared<const NameRecord>(answer->records.front()));
    } else if (const size_t next_index = find_usable_mirror(mirror_index + 1); next_index < mirrors_.size()) {
      continue_lookup(next_index, name, handler, next_result);
    } else {
      handler(now, next_result);
    }
  };
  lookup_request_ = mirrors_[mirror_index].get_source().request_record(
      {name, query_.trust_store, query_.get_name_keys}, handle_answer);
}

size_t MirrorSet::find_usable_mirror(size_t first_index) const {
  while (first_index < mirrors_.size() &&
         !(mirrors_[first_index].get_answer() && paths_->is_path_enabled(mirrors_[first_index].get_index())))
    ++first_index;
  return first_index;
}

const Error* MirrorSet::find_refusal() const {
  if (!replaces_routers_ || is_awaiting_token_) return nullptr;
  const auto mirror = std::ranges::find_if(mirrors_, &MirrorPath::has_refusal);
  return mirror != mirrors_.end() ? &*mirror->get_error() : nullptr;
}

TimePoint MirrorSet::get_progress_time() const {
  TimePoint time = TimePoint::min();
  for (const MirrorPath& mirror : mirrors_) time = std::max(time, mirror.get_progress_time());
  // Under a low rate limit, the pause after a successful request can exceed the timeout.
  if (time >= paced_request_time_) time = std::max(time, std::min(pacing_time_, poll_time_.value_or(time)));
  return time;
}

const MirrorPath* MirrorSet::find_mirror(PathIndex index) const {
  const auto mirror = std::ranges::find(mirrors_, index, &MirrorPath::get_index);
  return mirror != mirrors_.end() ? &*mirror : nullptr;
}

}  // namespace rankcast
