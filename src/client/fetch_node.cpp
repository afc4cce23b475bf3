#include "client/fetch_node.hpp"

#include "client/fetch_job.hpp"
#include "rollout/fetch_reporter.hpp"

namespace rankcast {
namespace {

// Input waits for a part of the shortest round trip, so that a console wakes once per batch instead of once
// per packet. Short fetches, which latency bounds, never wait. See journal/client-wake-ups.md.
constexpr int kInputDelaysPerRoundTrip = 8;
constexpr Duration kMaxInputDelay = 8ms;
constexpr Duration kInputDelayUpdateInterval = 1s;

}  // namespace

FetchNode::FetchNode(const FetchOptions& options, FetchOutput& output)
    : connection_(std::make_unique<ClientConnection>(options)) {
  start_next_fetch(options, output);
}

FetchNode::~FetchNode() = default;

void FetchNode::start_next_fetch(const FetchOptions& options, FetchOutput& output) {
  if (job_) job_->cancel_requests();
  keep_alive_time_ = options.keep_alive_time;
  close_time_ = input_delay_update_time_ = kNoDeadline;
  max_input_delay_ = {};
  job_ = std::make_unique<FetchJob>(*connection_, options, output);
  reporter_ = std::make_unique<FetchReporter>(connection_->get_faces(), count_useful_bytes());
}

void FetchNode::handle_datagram(TimePoint now, const NetworkPath& path, ByteSpan datagram) {
  connection_->handle_datagram(now, path, datagram);
}

TimePoint FetchNode::poll(TimePoint now, DatagramSink& sink) {
  if (now - kSuspensionThreshold > next_poll_time_) handle_suspension(now);
  update_max_input_delay(now);
  TimePoint deadline = job_->poll(now);
  if (reporter_ && (get_manifest() || get_result())) report_fetch(now);
  if (const auto& result = get_result())
    deadline = poll_idle_connection(now, *result ? keep_alive_time_ : 0s);
  next_poll_time_ = std::max(now, std::min(deadline, connection_->poll_faces(now, sink)));
  return next_poll_time_;
}

void FetchNode::update_max_input_delay(TimePoint now) {
  if (input_delay_update_time_ == kNoDeadline) input_delay_update_time_ = now + kInputDelayUpdateInterval;
  if (now < input_delay_update_time_) return;
  input_delay_update_time_ = now + kInputDelayUpdateInterval;
  const FaceTable& faces = connection_->get_faces();
  max_input_delay_ = kMaxInputDelay;
  for (const FaceId face_id : faces.list_faces()) {
    const FaceInfo& face = *faces.find_face(face_id);
    if (face.state != FaceState::kUp) continue;
    // TCP gives no arrival times, so its controller would take the delay for a queue.
    max_input_delay_ =
        std::min(max_input_delay_, face.path.is_tcp() ? 0ns : face.min_rtt / kInputDelaysPerRoundTrip);
  }
}

void FetchNode::handle_suspension(TimePoint now) {
  connection_->get_presenter().permit_renewal();
  job_->handle_suspension(now);
}

DownloadedBytes FetchNode::count_useful_bytes() const {
  const ConsumerCounters& counters = get_counters();
  return {(counters.slices_received - counters.slices_non_innovative) * kSliceBytes,
          job_->get_mirror_bytes()};
}

void FetchNode::report_fetch(TimePoint now) {
  const std::optional<Result<>>& result = get_result();
  if (!reporter_->is_report_due(now) && !result) return;
  const bool is_idle = connection_->get_paths().is_paused() || get_resolution().is_waiting;
  if (is_idle && !result && !reporter_->has_received_bytes(count_useful_bytes())) {
    reporter_->skip_report(now);
    return;
  }
  const FetchProgress progress = !result || *result ? get_progress() : FetchProgress{};
  // A preload that waits for its release has no result until then.
  const bool is_preloaded = get_resolution().is_waiting && progress.verified_bytes == progress.size_bytes;
  FetchPhase phase = FetchPhase::kActive;
  if (result || is_preloaded) {
    // A fetch that has only verified its output is no download.
    phase = progress.verified_bytes > progress.resumed_bytes ? FetchPhase::kCompleted : FetchPhase::kAborted;
  }
  const bool has_failed = result && !*result && !is_cancelled();
  reporter_->send_report(now, connection_->get_paths().list_faces(),
                         get_manifest() ? get_manifest()->content_id : ContentId{}, phase,
                         count_useful_bytes(),
                         has_failed ? std::optional(classify_failure(result->error().code)) : std::nullopt);
  if (result) {
    reporter_.reset();
  } else if (is_preloaded) {
    reporter_ = std::make_unique<FetchReporter>(connection_->get_faces(), count_useful_bytes());
  }
}

TimePoint FetchNode::poll_idle_connection(TimePoint now, Duration keep_alive_time) {
  PathSet& paths = connection_->get_paths();
  close_time_ = std::min(close_time_, now + keep_alive_time);
  if (now >= close_time_) {
    paths.pause_paths();
    return paths.poll(now);
  }
  paths.handle_idle_fetch(now);
  return std::min({close_time_, paths.poll(now), connection_->get_consumer().poll(now)});
}

bool FetchNode::is_connection_closed() const { return connection_->get_paths().is_paused(); }

PathIndex FetchNode::add_path(PathOptions path) { return connection_->get_paths().add_path(std::move(path)); }

void FetchNode::remove_path(PathIndex index) { connection_->get_paths().remove_path(index); }

void FetchNode::set_background(bool is_background) { connection_->get_paths().set_background(is_background); }

void FetchNode::set_rate_limit(std::optional<double> rate_limit_bps) {
  connection_->get_paths().set_rate_limit(rate_limit_bps);
}

void FetchNode::set_remembered_routers(PathIndex index, uint16_t socket_index,
                                       const std::vector<SocketAddress>& routers) {
  connection_->get_paths().get_endpoints(index).set_remembered_routers(socket_index, routers);
}

std::vector<SocketAddress> FetchNode::list_good_routers(PathIndex index) const {
  return connection_->get_paths().get_endpoints(index).list_good_routers();
}

void FetchNode::set_path_routers(PathIndex index, const std::vector<NetworkPath>& routers,
                                 std::string error_message) {
  connection_->get_paths().set_routers(index, routers, std::move(error_message));
}

void FetchNode::charge_budget(PathIndex index, uint64_t size_bytes) {
  connection_->get_paths().charge_budget(index, size_bytes);
}

void FetchNode::pause_fetch() { connection_->get_paths().pause_paths(); }

void FetchNode::resume_fetch() {
  if (connection_->get_paths().is_paused()) connection_->get_presenter().permit_renewal();
  connection_->get_paths().resume_paths();
}

void FetchNode::cancel_fetch() { job_->cancel_fetch(); }

const std::optional<Result<>>& FetchNode::get_result() const { return job_->get_result(); }

bool FetchNode::is_committing() const { return job_->is_committing(); }

bool FetchNode::is_cancelled() const { return job_->is_cancelled(); }

const std::shared_ptr<const Manifest>& FetchNode::get_manifest() const { return job_->get_manifest(); }

FetchProgress FetchNode::get_progress() const { return job_->get_progress(); }

FaceService FetchNode::get_service() const {
  return get_result() ? FaceService{} : connection_->get_paths().get_service();
}

Resolution FetchNode::get_resolution() const { return job_->get_resolution(); }

std::optional<ContentReference> FetchNode::find_withdrawn_reference() const {
  return job_->find_withdrawn_reference();
}

const ConsumerCounters& FetchNode::get_counters() const { return connection_->get_consumer().get_counters(); }

std::vector<PathStatistics> FetchNode::get_path_statistics() const {
  std::vector<PathStatistics> statistics(connection_->get_paths().get_path_count());
  for (PathIndex index = 0; index < statistics.size(); ++index) {
    statistics[index] = job_->get_path_statistics(index);
  }
  return statistics;
}

PathStatistics FetchNode::get_path_statistics(PathIndex index) const {
  return job_->get_path_statistics(index);
}

std::string FetchNode::describe_path_error(PathIndex index) const { return job_->describe_path_error(index); }

void FetchNode::collect_metrics(MetricList& metrics) const { connection_->collect_metrics(metrics); }

}  // namespace rankcast
