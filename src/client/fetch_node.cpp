#include "client/fetch_node.hpp"

#include <set>
#include <utility>

#include "client/path_set.hpp"
#include "coding/generation.hpp"
#include "content/layout.hpp"
#include "routing/resolver.hpp"

namespace rankcast {
namespace {

/// A poll this late means that the process was stopped, which says nothing about the network.
constexpr Duration kSuspensionThreshold = 1s;

/// A complete fetch must outlast the timeouts after which its paths fall back on the last known record.
constexpr Duration kMinConfirmationTimeout = 10s;

/// The largest number of decoders that keeps the process below 64 MiB. Long, fast, lossy paths double it.
constexpr size_t kMaxActiveGenerations = 160;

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

class CountingSink final : public DatagramSink {
 public:
  CountingSink(DatagramSink& sink, PathSet& paths) : sink_(&sink), paths_(&paths) {}

  MutableByteSpan allocate_datagrams(const NetworkPath& path, size_t size_bytes, size_t count) override {
    paths_->count_sent_datagrams(path, size_bytes, count);
    return sink_->allocate_datagrams(path, size_bytes, count);
  }

  ConnectionDriver* get_connections() override { return sink_->get_connections(); }

 private:
  DatagramSink* sink_;
  PathSet* paths_;
};

}  // namespace

class FetchNode::Implementation final : public ConsumerDelegate,
                                        public FetchOutputListener,
                                        public FaceListener {
 public:
  Implementation(FetchOptions options, FetchOutput& output)
      : name_(std::move(options.name)),
        timeout_(options.timeout),
        deadline_(options.deadline),
        output_(&output),
        faces_(std::move(options.faces)),
        resolver_(faces_, *options.trust_store),
        consumer_(faces_, *this,
                  {.max_active_generations = kMaxActiveGenerations, .overcommits_decoders = true}),
        paths_(faces_, consumer_, timeout_) {
    for (PathOptions& path : options.paths) paths_.add_path(std::move(path));
    paths_.set_rate_limit(options.rate_limit_bps);
    faces_.add_listener(*this);
    resolve_name(std::move(options.resolve));
  }

  TimePoint poll(TimePoint now, DatagramSink& sink) {
    if (!start_time_) start_time_ = now;
    if (now - kSuspensionThreshold > next_poll_time_) reset_timeout(now);
    next_poll_time_ = result_ ? kNoDeadline : poll_transfer(now);
    if (result_ && !std::exchange(are_faces_closed_, true)) {
      paths_.pause_paths();
      paths_.poll(now);
    }
    CountingSink counting_sink(sink, paths_);
    next_poll_time_ = std::max(now, std::min(next_poll_time_, faces_.poll(now, counting_sink)));
    return next_poll_time_;
  }

  [[nodiscard]] std::string describe_path_error(PathIndex index) const {
    const PathState state = paths_.get_statistics(index).state;
    if (state == PathState::kBudgetExhausted) return "the byte budget is exhausted";
    const auto face_id = paths_.find_face(index);
    if (!face_id) return paths_.describe_path_error(index);
    const NextHopStatus status = consumer_.get_next_hop_status(*face_id);
    if (status.is_quarantined) return "the router has sent corrupt data";
    if (!manifest_ || state != PathState::kActive) return resolver_.get_path_status(*face_id);
    return status.last_nack_reason ? describe_nack(*status.last_nack_reason)
                                   : paths_.describe_path_error(index);
  }

  Route get_route(const ContentId& /*content_id*/) override {
    Route route{.next_hops = paths_.list_faces()};
    std::erase_if(route.next_hops, [this](FaceId face_id) { return resolver_.has_refused_name(face_id); });
    return route;
  }

  void handle_message(TimePoint /*now*/, FaceId /*face_id*/, MessageChannel channel,
                      ByteSpan /*message*/) override {
    if (channel == MessageChannel::kDirectory) consumer_.invalidate_routes();
  }

  void handle_generation(TimePoint now, const GenerationKey& key,
                         std::shared_ptr<const Generation> generation) override {
    if (result_) return;
    last_progress_time_ = now;
    --requested_count_;
    if (key.index < data_generation_count_) progress_.verified_bytes += generation->get_size();
    output_->handle_generation(now, key, std::move(generation));
    apply_back_pressure();
  }

  void request_range(GenerationIndex begin, GenerationIndex end) override {
    request_content_range(manifest_, begin, end);
  }

  void request_content_range(const std::shared_ptr<const Manifest>& content, GenerationIndex begin,
                             GenerationIndex end) override {
    requested_count_ += end - begin;
    requested_contents_.insert(content->content_id);
    if (!result_) consumer_.request_range(content, begin, end);
  }

  void request_hash_page(GenerationIndex index) override {
    ++requested_count_;
    if (!result_) consumer_.request_generation(manifest_, index);
  }

  void handle_output_progress(TimePoint now, uint64_t resumed_bytes) override {
    last_progress_time_ = now;
    progress_.resumed_bytes += resumed_bytes;
    progress_.verified_bytes += resumed_bytes;
  }

  void handle_output_verified(TimePoint /*now*/) override { phase_ = Phase::kConfirming; }

  void handle_output_result(TimePoint /*now*/, Result<> result) override {
    if (result_) return;
    if (!result) result.error().message += "\n  fix the cause, then run the same command to resume";
    if (phase_ == Phase::kCommitting) {
      result_ = std::move(result);
      return;
    }
    // The content of a newer record can succeed, for example because it is smaller.
    output_error_ = std::move(result.error());
    phase_ = Phase::kConfirming;
    cancel_requests();
  }

 private:
  friend class FetchNode;

  enum class Phase : uint8_t {
    kTransferring,  ///< Includes the first resolution of the name.
    kConfirming,    ///< The output is verified or has failed, but a path can still show a newer record.
    kCommitting,    ///< The content can become visible at any time, so only the output can end the fetch.
  };

  void resolve_name(ResolveOptions options) {
    auto reference = parse_content_reference(name_);
    if (!reference) {
      result_ = tl::unexpected(reference.error());
      return;
    }
    resolver_.resolve_name(*reference, std::bind_front(&Implementation::handle_record, this),
                           std::move(options));
  }

  /// Runs for the first record of the name, and again for each newer one.
  void handle_record(TimePoint now, Result<std::shared_ptr<const Manifest>> manifest) {
    if (result_ || phase_ == Phase::kCommitting) return;
    if (!manifest) {
      if (manifest_ && manifest.error().code == ErrorCode::kNotFound) output_->discard_content(now);
      result_ = tl::unexpected(std::move(manifest.error()));
      return;
    }
    const std::shared_ptr<const Manifest> previous_manifest = std::exchange(manifest_, std::move(*manifest));
    if (previous_manifest && previous_manifest->content_id == manifest_->content_id) return;
    cancel_requests();
    requested_contents_ = {manifest_->content_id};
    phase_ = Phase::kTransferring;
    output_error_.reset();
    requested_count_ = 0;
    progress_ = {.size_bytes = manifest_->size_bytes, .content_hash = manifest_->content_hash};
    data_generation_count_ = ContentLayout(manifest_->size_bytes).get_data_generation_count();
    last_progress_time_ = now;
    output_->begin_content(now, manifest_, *this);
  }

  void cancel_requests() {
    for (const ContentId& content_id : requested_contents_) consumer_.cancel_content(content_id);
  }

  [[nodiscard]] FetchProgress get_progress() const { return output_->get_progress().value_or(progress_); }

  TimePoint poll_transfer(TimePoint now) {
    const bool is_idle = paths_.is_paused() || output_->is_backlogged() ||
                         (resolver_.is_waiting() && requested_count_ == 0 && resolver_.has_current_path());
    if (std::exchange(was_waiting_, resolver_.is_waiting()) || was_waiting_) last_progress_time_ = now;
    if (std::exchange(was_idle_, is_idle) || is_idle) reset_timeout(now);
    if (manifest_ && requested_count_ == 0 && phase_ != Phase::kConfirming) paths_.handle_idle_fetch(now);
    apply_back_pressure();
    const TimePoint deadline = std::min({paths_.poll(now), resolver_.poll(now), consumer_.poll(now)});
    if (!result_ && phase_ == Phase::kConfirming && !paths_.is_paused() && resolver_.is_record_confirmed()) {
      // An alternate router or a backup path may reach the origins, and know a newer record.
      if (!resolver_.is_confirmed_by_origins() && !std::exchange(has_probed_routers_, true)) {
        paths_.probe_all_routers(now);
        return now;
      }
      finish_content(now);
    }
    if (result_ || phase_ == Phase::kCommitting) return deadline;
    return std::min({deadline, check_deadline(now), check_timeout(now)});
  }

  void finish_content(TimePoint now) {
    if (output_error_) {
      result_ = tl::unexpected(*output_error_);
    } else {
      phase_ = Phase::kCommitting;
      output_->commit_content(now);
    }
  }

  void reset_timeout(TimePoint now) {
    last_progress_time_ = now;
    paths_.handle_idle_fetch(now);
  }

  void apply_back_pressure() {
    if (!manifest_) return;
    if (output_->is_backlogged()) {
      consumer_.pause_ranges(manifest_->content_id);
    } else {
      consumer_.resume_ranges(manifest_->content_id);
    }
  }

  TimePoint check_timeout(TimePoint now) {
    // Slices count as progress, because a generation can take longer than the timeout on a slow path.
    last_progress_time_ = std::max(last_progress_time_, consumer_.get_last_progress_time());
    if (result_ || paths_.is_paused() || output_->has_pending_work()) return kNoDeadline;
    const Duration timeout =
        phase_ == Phase::kConfirming ? std::max(timeout_, kMinConfirmationTimeout) : timeout_;
    if (now < last_progress_time_ + timeout) return last_progress_time_ + timeout;
    fail_as_unavailable(fmt::format("no progress for {:g} s (--timeout)", to_seconds(timeout_)));
    return kNoDeadline;
  }

  TimePoint check_deadline(TimePoint now) {
    if (!deadline_) return kNoDeadline;
    if (now < *start_time_ + *deadline_) return *start_time_ + *deadline_;
    fail_as_unavailable(fmt::format("not complete after {:g} s (--deadline)", to_seconds(*deadline_)));
    return kNoDeadline;
  }

  void fail_as_unavailable(const std::string& cause) {
    const ErrorCode code = manifest_ ? ErrorCode::kUnavailable : resolver_.get_timeout_error_code();
    const char* outcome = "is unavailable";
    if (code == ErrorCode::kNotFound) outcome = "is not found";
    if (code == ErrorCode::kUntrusted) outcome = "has no trusted manifest";
    std::string message = fmt::format("{} {}: {}", name_, outcome, cause);
    if (phase_ == Phase::kConfirming)
      message += "\n  the paths have not confirmed that the record is current";
    for (PathIndex index = 0; index < paths_.get_path_count(); ++index) {
      const PathStatistics path = paths_.get_statistics(index);
      if (path.state == PathState::kRemoved || path.state == PathState::kStandby) continue;
      std::string error_message = describe_path_error(index);
      if (error_message.empty()) error_message = "connected";
      message += fmt::format("\n  via {}: {}", path.label, error_message);
    }
    fail_fetch(code, std::move(message));
  }

  void fail_fetch(ErrorCode code, std::string message) {
    if (const FetchProgress progress = get_progress(); progress.verified_bytes > 0) {
      message += fmt::format("\n  {} is verified; run the same command to resume",
                             format_fraction(progress.verified_bytes, *progress.size_bytes));
    }
    result_ = tl::unexpected(Error{code, std::move(message)});
  }

  std::string name_;
  Duration timeout_;
  std::optional<Duration> deadline_;
  FetchOutput* output_;
  FaceTable faces_;
  Resolver resolver_;
  Consumer consumer_;
  PathSet paths_;

  std::shared_ptr<const Manifest> manifest_;
  GenerationIndex data_generation_count_ = 0;
  size_t requested_count_ = 0;  ///< Generations that the output has requested and not received.
  std::set<ContentId> requested_contents_;
  FetchProgress progress_;
  Phase phase_ = Phase::kTransferring;
  std::optional<Error> output_error_;
  std::optional<Result<>> result_;
  std::optional<TimePoint> start_time_;
  TimePoint last_progress_time_;
  TimePoint next_poll_time_ = kNoDeadline;
  bool was_idle_ = true;  ///< The fetch expected no Data at the previous poll.
  bool was_waiting_ = false;
  bool has_probed_routers_ = false;
  bool is_cancelled_ = false;
  bool are_faces_closed_ = false;
};

FetchNode::FetchNode(FetchOptions options, FetchOutput& output)
    : implementation_(std::make_unique<Implementation>(std::move(options), output)) {}

FetchNode::~FetchNode() = default;

void FetchNode::handle_datagram(TimePoint now, const NetworkPath& path, ByteSpan datagram) {
  implementation_->faces_.handle_datagram(now, path, datagram);
  implementation_->paths_.count_received_datagram(path, datagram);
}

TimePoint FetchNode::poll(TimePoint now, DatagramSink& sink) { return implementation_->poll(now, sink); }

PathIndex FetchNode::add_path(PathOptions path) { return implementation_->paths_.add_path(std::move(path)); }

void FetchNode::remove_path(PathIndex index) { implementation_->paths_.remove_path(index); }

void FetchNode::set_rate_limit(std::optional<double> rate_limit_bps) {
  implementation_->paths_.set_rate_limit(rate_limit_bps);
}

void FetchNode::set_path_routers(PathIndex index, const std::vector<NetworkPath>& routers,
                                 std::string error_message) {
  implementation_->paths_.set_routers(index, routers, std::move(error_message));
}

void FetchNode::pause_fetch() { implementation_->paths_.pause_paths(); }

void FetchNode::resume_fetch() { implementation_->paths_.resume_paths(); }

void FetchNode::cancel_fetch() {
  if (get_result() || is_committing()) return;
  implementation_->is_cancelled_ = true;
  implementation_->fail_fetch(ErrorCode::kOther,
                              fmt::format("the fetch of {} is cancelled", implementation_->name_));
}

const std::optional<Result<>>& FetchNode::get_result() const { return implementation_->result_; }

bool FetchNode::is_committing() const {
  return implementation_->phase_ == Implementation::Phase::kCommitting;
}

bool FetchNode::is_cancelled() const { return implementation_->is_cancelled_; }

const std::shared_ptr<const Manifest>& FetchNode::get_manifest() const { return implementation_->manifest_; }

FetchProgress FetchNode::get_progress() const { return implementation_->get_progress(); }

Resolution FetchNode::get_resolution() const { return implementation_->resolver_.get_resolution(); }

const ConsumerCounters& FetchNode::get_counters() const { return implementation_->consumer_.get_counters(); }

std::vector<PathStatistics> FetchNode::get_path_statistics() const {
  std::vector<PathStatistics> statistics(implementation_->paths_.get_path_count());
  for (PathIndex index = 0; index < statistics.size(); ++index) {
    statistics[index] = implementation_->paths_.get_statistics(index);
  }
  return statistics;
}

PathStatistics FetchNode::get_path_statistics(PathIndex index) const {
  return implementation_->paths_.get_statistics(index);
}

std::string FetchNode::describe_path_error(PathIndex index) const {
  return implementation_->describe_path_error(index);
}

void FetchNode::collect_metrics(MetricList& metrics) const {
  implementation_->faces_.collect_metrics(metrics);
  implementation_->consumer_.collect_metrics(metrics);
}

}  // namespace rankcast
