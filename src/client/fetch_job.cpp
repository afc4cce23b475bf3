#include "client/fetch_job.hpp"

#include <utility>

#include "coding/generation.hpp"
#include "content/layout.hpp"

namespace rankcast {
namespace {

/// A complete fetch must outlast the timeouts after which its paths fall back on the last known record.
constexpr Duration kMinConfirmationTimeout = 10s;

/// A wait can last for days, so it must rarely wake the CPU.
constexpr Duration kWaitingPollInterval = 1s;

/// Outlasts the rejections of a router whose routes converge.
constexpr Duration kOptionalRequestTimeout = 2s;

/// A slow callback or a starved process makes every poll look like the end of a suspension.
constexpr int kMaxRepetitionCount = 2;

/// Returns a text such as "4.1 of 6.0 GB".
std::string format_fraction(uint64_t part_bytes, uint64_t total_bytes) {
  constexpr std::array<std::pair<double, const char*>, 3> kUnits{{{1e9, "GB"}, {1e6, "MB"}, {1e3, "kB"}}};
  const auto part = static_cast<double>(part_bytes);
  const auto total = static_cast<double>(total_bytes);
  for (const auto& [unit_bytes, unit_name] : kUnits) {
    if (total >= unit_bytes) {
      return fmt::format("{:.1f} of {:.1f} {}", part / unit_bytes, total / unit_bytes, unit_name);
    }
  }
  return fmt::format("{} of {} B", part_bytes, total_bytes);
}

/// Returns the bytes that the fetch has yet to receive, or 0 while that is unknown. Compression and deltas
/// make them fewer than the missing bytes of the output, so such an output announces its generations.
uint64_t estimate_remaining_download(const FetchProgress& progress, bool is_file,
                                     std::optional<size_t> announced_count, size_t requested_count) {
  if (progress.size_bytes <= progress.verified_bytes) return 0;
  const uint64_t missing_bytes = *progress.size_bytes - progress.verified_bytes;
  if (!announced_count)
    return is_file || progress.verified_bytes > progress.resumed_bytes ? missing_bytes : 0;
  // The announcements cover only the running batch, and the first rounds of a chain verify no byte of the
  // output.
  const uint64_t planned_bytes = progress.download_bytes.value_or(0) - progress.downloaded_bytes;
  return std::min(missing_bytes,
                  std::max(planned_bytes, uint64_t{*announced_count + requested_count} * kGenerationBytes));
}

std::string describe_nack(NackReason reason) {
  switch (reason) {
    case NackReason::kNoRoute:
    case NackReason::kNotCloser:
      return "no route to an origin";
    case NackReason::kOverloaded:
      return "the router is overloaded";
    case NackReason::kUnavailable:
    case NackReason::kInvalid:
      return "the router cannot supply part of the content";
    case NackReason::kCancelled:
      break;
  }
  return "";
}

}  // namespace

FetchJob::FetchJob(ClientConnection& connection, const FetchOptions& options, FetchOutput& output)
    : name_(options.name),
      timeout_(options.timeout),
      deadline_(options.deadline),
      output_(&output),
      prepare_output_(options.prepare_output),
      presenter_(&connection.get_presenter()),
      resolver_(&connection.get_resolver()),
      lookup_(&connection.get_lookup()),
      consumer_(&connection.get_consumer()),
      paths_(&connection.get_paths()),
      mirrors_(connection, options, *this),
      is_preloading_(options.resolve.embargo_policy == EmbargoPolicy::kAcceptAndWait) {
  connection.begin_fetch(options, std::bind_front(&FetchJob::handle_generation, this));
  resolve_name(options.resolve);
}

TimePoint FetchJob::poll(TimePoint now) {
  if (!start_time_) start_time_ = now;
  const TimePoint deadline = result_ ? kNoDeadline : poll_transfer(now);
  if (result_) {
    mirrors_.end_requests(now);
    mirrors_.cancel_lookup();
  }
  return deadline;
}

void FetchJob::cancel_fetch() {
  is_cancel_requested_ = true;
  if (result_ || is_committing()) return;
  is_cancelled_ = true;
  fail_fetch(ErrorCode::kOther, fmt::format("the fetch of {} is cancelled", name_));
}

void FetchJob::handle_suspension(TimePoint now) {
  reset_timeout(now);
  was_suspended_ = true;
  lookup_->extend_timeout();
}

void FetchJob::repeat_name_requests() {
  was_suspended_ = false;
  has_probed_routers_ = false;
  resolver_->restart_request();
  lookup_->restart_lookup();
  lookup_repeater_.restart_timeout();
  mirrors_.discard_records();
}

std::string FetchJob::describe_path_error(PathIndex index) const {
  const std::string message = describe_source_error(index);
  const auto& describe_proxy_error = paths_->get_options(index).describe_proxy_error;
  const bool is_router_unreached =
      !message.empty() && paths_->get_statistics(index).state != PathState::kActive;
  const std::string proxy_message = is_router_unreached && describe_proxy_error ? describe_proxy_error() : "";
  return proxy_message.empty() ? message : fmt::format("{}; {}", message, proxy_message);
}

std::string FetchJob::describe_source_error(PathIndex index) const {
  const PathState state = paths_->get_statistics(index).state;
  if (state == PathState::kBudgetExhausted) return "the byte budget is exhausted";
  if (const MirrorPath* mirror = mirrors_.find_mirror(index)) {
    if (mirror->is_refreshing_record() && !mirror->has_answered()) return "no response";
    return mirror->get_error().value_or(Error{}).message;
  }
  const auto face_id = paths_->find_face(index);
  if (!face_id) return paths_->describe_path_error(index);
  const NextHopStatus status = consumer_->get_next_hop_status(*face_id);
  if (status.is_quarantined) return "the router has sent corrupt data";
  if (!manifest_ || !resolution_.manifest || state != PathState::kActive)
    return resolver_->get_path_status(*face_id);
  return status.last_nack_reason ? describe_nack(*status.last_nack_reason)
                                 : paths_->describe_path_error(index);
}

PathStatistics FetchJob::get_path_statistics(PathIndex index) const {
  PathStatistics statistics = paths_->get_statistics(index);
  const MirrorPath* mirror = mirrors_.find_mirror(index);
  if (mirror == nullptr || !paths_->is_path_enabled(index)) return statistics;
  statistics.state = mirror->has_requests() ? PathState::kActive : PathState::kStandby;
  if (mirror->get_error()) statistics.state = PathState::kSilent;
  return statistics;
}

void FetchJob::handle_mirror_generation(TimePoint now, const GenerationKey& key,
                                        std::shared_ptr<const Generation> generation) {
  mirror_bytes_ += generation->get_size();
  handle_generation(now, key, std::move(generation));
}

void FetchJob::handle_mirror_rejection(const ContentId& content_id) {
  if (mirrors_.replaces_routers() && has_optional_request(content_id))
    unavailable_contents_.insert(content_id);
}

void FetchJob::cancel_content(const ContentId& content_id) {
  consumer_->cancel_content(content_id);
  mirrors_.cancel_content(content_id);
}

bool FetchJob::has_optional_request(const ContentId& content_id) const {
  const auto request = optional_requests_.lower_bound({content_id, 0});
  return request != optional_requests_.end() && request->content_id == content_id;
}

void FetchJob::handle_generation(TimePoint now, const GenerationKey& key,
                                 std::shared_ptr<const Generation> generation) {
  if (result_) return;
  last_progress_time_ = now;
  --requested_count_;
  if (generation) {
    received_bytes_ += generation->get_size();
    progress_.downloaded_bytes += generation->get_size();
  }
  if (optional_requests_.erase(key) > 0 && generation) started_optional_contents_.insert(key.content_id);
  if (generation && key.index < data_generation_count_) progress_.verified_bytes += generation->get_size();
  output_->handle_generation(now, key, std::move(generation));
  apply_back_pressure();
}

void FetchJob::request_range(GenerationIndex begin, GenerationIndex end) {
  request_content_range(manifest_, begin, end);
}

void FetchJob::request_content_range(const std::shared_ptr<const Manifest>& content, GenerationIndex begin,
                                     GenerationIndex end) {
  count_requests(end - begin);
  requested_contents_.insert(content->content_id);
  if (!result_) consumer_->request_range(content, begin, end);
}

void FetchJob::count_requests(size_t generation_count) {
  requested_count_ += generation_count;
  if (announced_count_) *announced_count_ -= std::min(*announced_count_, generation_count);
}

void FetchJob::watch_scarcity(const ContentId& content_id, const ScarcityHandler& handler) {
  requested_contents_.insert(content_id);
  consumer_->watch_scarcity(content_id, [this, content_id, handler] {
    UnorderedRequest request = handler();
    for (const auto& [begin, end] : request.generations.get_ranges()) {
      count_requests(end - begin);
      for (GenerationIndex index = begin; request.is_optional && index < end; ++index)
        optional_requests_.insert({content_id, index});
    }
    return std::move(request.generations);
  });
}

size_t FetchJob::get_window_size() const { return consumer_->get_max_active_generations(); }

void FetchJob::request_optional_generation(const std::shared_ptr<const Manifest>& content,
                                           GenerationIndex index) {
  optional_requests_.insert({content->content_id, index});
  request_content_range(content, index, index + 1);
}

void FetchJob::look_up_name(const std::string& name, const RecordHandler& handler) {
  attempt_lookup(name, [handler](TimePoint now, const Result<RecordPointer>& record) {
    handler(now, record.value_or(nullptr));
  });
}

void FetchJob::attempt_lookup(const std::string& name, const LookupRepeater::AttemptHandler& handler) {
  if (mirrors_.can_look_up_name()) {
    mirrors_.look_up_name(name, handler);
    return;
  }
  const auto finish_lookup = [this, handler](TimePoint now, const RecordPointer& record) {
    are_all_routers_isolated_ = !record && lookup_->has_only_isolated_routers();
    resolver_->restart_request();
    if (record || !lookup_->has_only_silent_routers()) {
      handler(now, record);
      return;
    }
    // A router that returns needs the whole timeout to ask its upstream.
    if (lookup_repeater_.is_running()) lookup_->cancel_lookup();
    handler(now, make_error(ErrorCode::kUnavailable, "no router responds"));
  };
  lookup_->look_up_name(name, [this, name, finish_lookup](TimePoint now, const RecordPointer& record) {
    if (record || !lookup_->has_only_isolated_routers() || are_all_routers_isolated_) {
      finish_lookup(now, record);
      return;
    }
    // An alternate router or a backup path may reach the origins. In an outage, only one lookup pays for
    // this.
    paths_->open_all_routers(now);
    const auto finish_repetition = [this, finish_lookup](TimePoint time, const RecordPointer& result) {
      // The backup paths would otherwise carry data that the other paths deliver.
      if (!result) paths_->end_router_probe();
      finish_lookup(time, result);
    };
    lookup_->look_up_name(name, finish_repetition, true);
  });
}

TimePoint FetchJob::check_optional_requests(TimePoint now) {
  if (optional_requests_.empty() || result_) return kNoDeadline;
  const auto has_rejected = [this](FaceId face_id) {
    const std::optional<NackReason> reason = consumer_->get_next_hop_status(face_id).last_nack_reason;
    return reason == NackReason::kNoRoute || reason == NackReason::kUnavailable;
  };
  const auto has_request = std::bind_front(&FetchJob::has_optional_request, this);
  // An outage of the origins is likely to end before the download that would replace a started delta does.
  const bool is_interrupted =
      !resolver_->has_current_path() && std::ranges::any_of(started_optional_contents_, has_request);
  // One router can lack a route while another waits for its upstream.
  const bool is_pending = std::ranges::any_of(paths_->list_faces(), [&](FaceId face_id) {
    return !has_rejected(face_id) && consumer_->get_next_hop_status(face_id).has_requests &&
           resolver_->is_path_current(face_id);
  });
  const TimePoint end_time =
      std::max(last_progress_time_, consumer_->get_last_progress_time()) +
      (is_interrupted || is_pending ? timeout_ / 2
                                    : std::min<Duration>(kOptionalRequestTimeout, timeout_ / 2));
  if (now >= end_time && std::ranges::any_of(paths_->list_faces(), has_rejected)) {
    for (const GenerationKey& key : optional_requests_) unavailable_contents_.insert(key.content_id);
  }
  if (std::ranges::none_of(unavailable_contents_, has_request))
    return now < end_time ? end_time : kNoDeadline;
  std::vector<GenerationKey> failed_keys;
  std::ranges::copy_if(optional_requests_, std::back_inserter(failed_keys), [this](const GenerationKey& key) {
    return unavailable_contents_.contains(key.content_id);
  });
  for (const GenerationKey& key : failed_keys) cancel_content(key.content_id);
  for (const GenerationKey& key : failed_keys) handle_generation(now, key, nullptr);
  return now;
}

void FetchJob::request_hash_page(GenerationIndex index) {
  ++requested_count_;
  if (!result_) consumer_->request_generation(manifest_, index);
}

void FetchJob::handle_output_progress(TimePoint now, uint64_t resumed_bytes) {
  last_progress_time_ = now;
  progress_.resumed_bytes += resumed_bytes;
  progress_.verified_bytes += resumed_bytes;
}

void FetchJob::handle_output_verified(TimePoint /*now*/) { phase_ = Phase::kConfirming; }

void FetchJob::handle_output_result(TimePoint now, Result<> result) {
  if (result_) return;
  if (!result) result.error().message += "\n  fix the cause, then run the same command to resume";
  if (phase_ == Phase::kCommitting && result && is_preloading_ && manifest_->is_embargoed()) {
    phase_ = Phase::kWaiting;
    resolver_->wait_for_release(manifest_->content_id);
    if (record_error_) handle_record(now, tl::unexpected(*record_error_));
    if (is_cancel_requested_) cancel_fetch();
    return;
  }
  if (phase_ == Phase::kCommitting) {
    result_ = std::move(result);
    return;
  }
  // The content of a newer record can succeed, for example because it is smaller.
  output_error_ = std::move(result.error());
  phase_ = Phase::kConfirming;
  cancel_requests();
}

void FetchJob::resolve_name(ResolveOptions options) {
  auto reference = parse_content_reference(name_);
  if (!reference) {
    result_ = tl::unexpected(reference.error());
    return;
  }
  resolver_->resolve_name(*reference, std::bind_front(&FetchJob::handle_record, this), std::move(options));
}

void FetchJob::handle_record(TimePoint now, Result<std::shared_ptr<const Manifest>> manifest) {
  if (phase_ == Phase::kCommitting && !manifest) record_error_ = manifest.error();
  if (result_ || phase_ == Phase::kCommitting) return;
  if (!manifest) {
    // Only a trusted record may cost the verified data, not a router's denial.
    const bool is_withdrawn =
        manifest.error().code == ErrorCode::kNotFound && !resolver_->get_resolution().manifest;
    const std::optional<ContentReference> reference = resolver_->find_withdrawn_reference();
    if (manifest_ && is_withdrawn) {
      output_->discard_content(now);
      // The removal of a channel withdraws no version.
      if (!reference || reference->name == manifest_->name)
        output_->handle_withdrawal({"", manifest_->content_id});
    }
    if (manifest.error().code == ErrorCode::kNotEntitled) {
      fail_fetch(ErrorCode::kNotEntitled, manifest.error().message);
      return;
    }
    if (reference) output_->handle_withdrawal(*reference);
    result_ = tl::unexpected(std::move(manifest.error()));
    return;
  }
  const std::shared_ptr<const Manifest> previous_manifest = std::exchange(manifest_, std::move(*manifest));
  if (previous_manifest && previous_manifest->content_id == manifest_->content_id) {
    if (phase_ == Phase::kWaiting) result_ = Result<>();
    if (result_ || previous_manifest->name == manifest_->name || !output_->stores_name()) return;
  }
  overrides_stored_record_ = false;
  begin_content(now);
}

void FetchJob::begin_content(TimePoint now) {
  cancel_requests();
  requested_contents_ = {manifest_->content_id};
  phase_ = Phase::kTransferring;
  repetition_count_ = 0;
  has_probed_routers_ = false;
  unavailable_contents_.clear();
  output_error_.reset();
  requested_count_ = 0;
  announced_count_.reset();
  progress_ = {.size_bytes = manifest_->size_bytes, .content_hash = manifest_->content_hash};
  data_generation_count_ = ContentLayout(manifest_->size_bytes).get_data_generation_count();
  last_progress_time_ = now;
  if (prepare_output_) prepare_output_(*manifest_, resolver_->get_resolution().sequence_number);
  output_->begin_content(now, manifest_, *this);
}

void FetchJob::cancel_requests() {
  for (const ContentId& content_id : requested_contents_) cancel_content(content_id);
  optional_requests_.clear();
  if (lookup_->is_running()) resolver_->restart_request();
  lookup_repeater_.cancel_lookup();
  lookup_->cancel_lookup();
  mirrors_.cancel_lookup();
}

FetchProgress FetchJob::get_progress() const {
  FetchProgress progress = progress_;
  if (progress.size_bytes)
    progress.download_bytes = progress.disk_bytes =
        *progress.size_bytes - std::min(*progress.size_bytes, progress.resumed_bytes);
  progress = output_->get_progress().value_or(progress);
  // A plan omits the hash pages, and the parts of generations outside its frames.
  progress.downloaded_bytes = std::min(progress_.downloaded_bytes, progress.download_bytes.value_or(0));
  if (!manifest_) progress.phase = OutputPhase::kResolving;
  if (phase_ == Phase::kConfirming) progress.phase = OutputPhase::kVerifying;
  if (phase_ == Phase::kCommitting) progress.phase = OutputPhase::kCommitting;
  progress.is_confirmed_by_origins = progress_.is_confirmed_by_origins;
  progress.mirror_bytes = mirror_bytes_;
  return progress;
}

TimePoint FetchJob::poll_name_requests(TimePoint now) {
  if (paths_->is_paused()) return kNoDeadline;
  TimePoint deadline = std::min({presenter_->poll(now), lookup_->poll(now)});
  if (const Result<TimePoint> retry_time = lookup_repeater_.poll(now, timeout_)) {
    deadline = std::min(deadline, *retry_time);
  } else if (!result_) {
    fail_as_unavailable(retry_time.error().message);
  }
  return lookup_->is_running() ? deadline : std::min(deadline, resolver_->poll(now));
}

bool FetchJob::is_waiting_at_router() const {
  return requested_count_ == 0 && resolver_->is_waiting() && resolver_->has_current_path();
}

TimePoint FetchJob::poll_requests(TimePoint now) {
  const bool needs_record = !manifest_ || phase_ == Phase::kConfirming || phase_ == Phase::kWaiting;
  const bool needs_routers =
      lookup_repeater_.has_failed_attempt() ||
      (requested_count_ > 0 ? !output_->is_backlogged() : needs_record && !resolver_->has_current_path());
  const TimePoint mirror_deadline = mirrors_.poll(
      now, {needs_routers, requested_count_ + announced_count_.value_or(0), is_waiting_at_router()});
  if (const Error* refusal = mirrors_.find_refusal(); refusal != nullptr && !manifest_)
    result_ = tl::unexpected(*refusal);
  const bool can_resolution_change = !resolver_->is_idle(now);
  const TimePoint name_deadline = poll_name_requests(now);
  TimePoint consumer_deadline = consumer_->poll(now);
  if (paths_->is_waiting_for_turn()) {
    last_progress_time_ = now;
    // A wait for a turn can last an hour, so the consumer's checks share the rarer wake-ups of the paths.
    if (consumer_deadline > now) consumer_deadline = kNoDeadline;
  }
  const TimePoint deadline =
      std::min({mirror_deadline, name_deadline, consumer_deadline, check_optional_requests(now)});
  if (can_resolution_change && phase_ != Phase::kCommitting) resolution_ = resolver_->get_resolution();
  return deadline;
}

void FetchJob::update_idle_state(TimePoint now, bool expects_only_record) {
  paths_->set_waiting(expects_only_record);
  // A lookup has its own timeout, but needs a failover if no router responds.
  const bool is_lookup_stalled = lookup_->is_running() && !lookup_->has_responsive_path();
  const bool is_idle = paths_->is_paused() || output_->is_backlogged() || expects_only_record ||
                       (lookup_->is_running() && !is_lookup_stalled);
  if (std::exchange(was_idle_, is_idle) || is_idle) reset_timeout(now);
  if (is_lookup_stalled) {
    last_progress_time_ = now;
  } else if (manifest_ && requested_count_ == 0 && phase_ != Phase::kConfirming &&
             phase_ != Phase::kWaiting) {
    paths_->handle_idle_fetch(now);
  }
}

TimePoint FetchJob::poll_transfer(TimePoint now) {
  if (std::exchange(was_paused_, paths_->is_paused()) && !was_paused_) repeat_name_requests();
  const bool expects_only_record = is_waiting_at_router();
  update_idle_state(now, expects_only_record);
  // An alternate router or a backup path may refute a denial or an untrusted manifest.
  if (!manifest_ && resolver_->get_timeout_error_code() != ErrorCode::kUnavailable &&
      !resolver_->is_waiting())
    paths_->probe_all_routers(now);
  if (const FetchProgress progress = get_progress(); progress.size_bytes) {
    paths_->set_remaining_bytes(*progress.size_bytes -
                                std::min(*progress.size_bytes, progress.verified_bytes));
    const bool is_file = manifest_ && manifest_->format == ContentFormat::kFile;
    paths_->set_download_size(
        received_bytes_, estimate_remaining_download(progress, is_file, announced_count_, requested_count_));
  }
  apply_back_pressure();
  const TimePoint path_deadline =
      std::max(paths_->poll(now), now + (expects_only_record ? kWaitingPollInterval : 0s));
  const TimePoint deadline = std::min(path_deadline, poll_requests(now));
  // No record can arrive over exhausted paths.
  if (!paths_->are_budgets_exhausted())
    last_progress_time_ = std::max(last_progress_time_, resolution_.wait_end_time);
  if (!result_ && phase_ == Phase::kConfirming && !paths_->is_paused() && resolver_->is_record_confirmed()) {
    // A router may have ended the session, and the answer would then be of any age.
    if (was_suspended_ && repetition_count_++ < kMaxRepetitionCount) {
      repeat_name_requests();
      return now;
    }
    // An alternate router or a backup path may reach the origins, and know a newer record.
    if (!resolver_->is_confirmed_by_origins() && !std::exchange(has_probed_routers_, true)) {
      paths_->open_all_routers(now);
      return now;
    }
    resolver_->load_channel_records();
    if (!resolver_->is_record_confirmed()) return now;
    // A restore of all origins lowers sequence numbers, so only they can tell that a record is not outdated.
    if (output_error_ && output_error_->code == ErrorCode::kUnavailable &&
        resolver_->is_confirmed_by_origins() && !std::exchange(overrides_stored_record_, true)) {
      begin_content(now);
      return now;
    }
    finish_content(now);
  }
  if (result_ || phase_ == Phase::kCommitting) return deadline;
  return std::min({deadline, check_deadline(now), check_timeout(now)});
}

void FetchJob::finish_content(TimePoint now) {
  if (output_error_) {
    result_ = tl::unexpected(*output_error_);
  } else {
    phase_ = Phase::kCommitting;
    progress_.is_confirmed_by_origins = resolver_->is_confirmed_by_origins();
    output_->commit_content(now);
  }
}

void FetchJob::reset_timeout(TimePoint now) {
  last_progress_time_ = now;
  paths_->handle_idle_fetch(now);
}

void FetchJob::apply_back_pressure() {
  const bool is_backlogged = manifest_ && output_->is_backlogged();
  if (!std::exchange(was_backlogged_, is_backlogged) && !is_backlogged) return;
  for (const ContentId& content_id : requested_contents_)
    is_backlogged ? consumer_->pause_ranges(content_id) : consumer_->resume_ranges(content_id);
}

TimePoint FetchJob::check_timeout(TimePoint now) {
  // Slices count as progress, because a generation can take longer than the timeout on a slow path.
  last_progress_time_ =
      std::max({last_progress_time_, consumer_->get_last_progress_time(), mirrors_.get_progress_time()});
  if (result_ || paths_->is_paused() || output_->has_pending_work()) return kNoDeadline;
  const Duration timeout =
      phase_ == Phase::kConfirming ? std::max(timeout_, kMinConfirmationTimeout) : timeout_;
  if (now < last_progress_time_ + timeout) return last_progress_time_ + timeout;
  fail_as_unavailable(fmt::format("no progress for {:g} s (--timeout)", to_seconds(timeout_)));
  return kNoDeadline;
}

TimePoint FetchJob::check_deadline(TimePoint now) {
  if (!deadline_) return kNoDeadline;
  if (now < *start_time_ + *deadline_) return *start_time_ + *deadline_;
  fail_as_unavailable(fmt::format("not complete after {:g} s (--deadline)", to_seconds(*deadline_)));
  return kNoDeadline;
}

void FetchJob::fail_as_unavailable(const std::string& cause) {
  const ErrorCode code =
      manifest_ || resolver_->is_waiting() ? ErrorCode::kUnavailable : resolver_->get_timeout_error_code();
  const char* outcome = "is unavailable";
  if (code == ErrorCode::kNotFound) outcome = "is not found";
  if (code == ErrorCode::kUntrusted) outcome = "has no trusted manifest";
  if (code == ErrorCode::kNotEntitled) outcome = "is restricted";
  std::string message = fmt::format("{} {}: {}", name_, outcome, cause);
  if (phase_ == Phase::kConfirming) message += "\n  the paths have not confirmed that the record is current";
  for (PathIndex index = 0; index < paths_->get_path_count(); ++index) {
    const PathStatistics path = paths_->get_statistics(index);
    if (path.state == PathState::kRemoved || path.state == PathState::kStandby) continue;
    std::string error_message = describe_path_error(index);
    if (error_message.empty()) error_message = "connected";
    message += fmt::format("\n  via {}: {}", path.label, error_message);
  }
  fail_fetch(code, std::move(message));
}

void FetchJob::fail_fetch(ErrorCode code, std::string message) {
  if (const FetchProgress progress = get_progress(); progress.verified_bytes > 0) {
    message += fmt::format("\n  {} is verified; run the same command to resume",
                           format_fraction(progress.verified_bytes, *progress.size_bytes));
  }
  result_ = tl::unexpected(Error{code, std::move(message)});
}

}  // namespace rankcast
