#include "ordering/service_agent.hpp"

#include <cmath>
#include <utility>

#include "congestion/path_model.hpp"

namespace rankcast {
namespace {

/// A new estimate alone is sent at most this often, and only if it differs by more than this plus a tenth.
constexpr Duration kEstimateInterval = 5s;
constexpr Duration kEstimateTolerance = 1s;

/// A console's congestion controller takes a smaller increase of its share without a dip.
constexpr double kMinRateStep = 1.2;

// A further face of a console declares its demand within the first time, and a new console within the second.
// A face that has not is then briefly served without a limit. Over TCP, a console would take the limit for
// the rate of its link, and an earlier console can only thus show that it bypasses the bottleneck.
constexpr Duration kMinTcpDeclarationDelay = 250ms;
constexpr Duration kMaxDeclarationDelay = 2s;
constexpr Duration kLinkMeasurementDuration = 2s;

/// The queue of a face that the port limits is never empty. Behind a slow uplink, it empties after each
/// generation.
constexpr double kMinBacklogFraction = 0.8;

/// An equal sharing can be as short as one period.
constexpr double kEqualGoodputWeight = 2.0 / kSamplesPerPeriod;

constexpr size_t kMaxIdleReportCount = 4 * kSamplesPerPeriod;

/// A fetch starts with a message. These checks in each round find the faces that request data without one.
constexpr size_t kIdleCheckCount = 128;

/// Fewer consoles rarely saturate a core, so a high load is more likely a stall of the host.
constexpr size_t kMinSaturatingFaceCount = 100;

constexpr Duration kUpdateRetryInterval = 5ms;

TimePoint get_next_report_time(TimePoint now) {
  return TimePoint((get_sample_round(now) + 1) * kPortSampleInterval);
}

}  // namespace

ServiceAgent::ServiceAgent(FaceTable& faces, PortScheduler& scheduler)
    : faces_(&faces), scheduler_(&scheduler) {
  faces.add_listener(*this);
}

void ServiceAgent::handle_face_up(TimePoint now, FaceId face_id) {
  if (!faces_->find_face(face_id)->is_incoming_client()) return;
  clients_.set_value(face_id, {.start_time = now});
  if (next_report_time_ != kNoDeadline) return;
  report_time_ = now;
  next_report_time_ = get_next_report_time(now);
}

void ServiceAgent::handle_face_down(TimePoint /*now*/, FaceId face_id) {
  clients_.remove_entry(face_id);
  idle_faces_.erase(face_id);
}

void ServiceAgent::activate_face(TimePoint now, FaceId face_id) {
  if (idle_faces_.erase(face_id) > 0)
    clients_.set_value(face_id, {.start_time = now, .counts = faces_->get_answer_counts(face_id)});
}

void ServiceAgent::update_idle_faces(TimePoint now) {
  for (size_t count = std::min(kIdleCheckCount, idle_faces_.size()); count > 0; --count) {
    auto entry = idle_faces_.upper_bound(checked_face_id_);
    if (entry == idle_faces_.end()) entry = idle_faces_.begin();
    checked_face_id_ = entry->first;
    if (faces_->get_answer_counts(entry->first).sent_slice_count != entry->second)
      activate_face(now, entry->first);
  }
  std::vector<FaceId> new_idle_ids;
  clients_.visit_values([&](FaceId face_id, const Client& client) {
    if (client.idle_count < kMaxIdleReportCount) return;
    idle_faces_[face_id] = client.counts.sent_slice_count;
    faces_->set_send_rate_limit(face_id, INFINITY);
    new_idle_ids.push_back(face_id);
  });
  for (const FaceId face_id : new_idle_ids) clients_.remove_entry(face_id);
}

void ServiceAgent::handle_message(TimePoint now, FaceId face_id, MessageChannel channel, ByteSpan message) {
  activate_face(now, face_id);
  if (channel != MessageChannel::kService) return;
  Client* client = clients_.find_value(face_id);
  const std::optional<ServiceMessage> fields = parse_service_message(message);
  const auto* demand = fields ? std::get_if<ServiceDemand>(&*fields) : nullptr;
  if (demand == nullptr || client == nullptr) return;
  client->demand = demand->remaining_bytes > 0 ? std::optional(*demand) : std::nullopt;
  client->demand_time = now;
  client->demand_delivered_count = faces_->get_answer_counts(face_id).delivered_slice_count;
}

TimePoint ServiceAgent::poll(TimePoint now, double cpu_fraction) {
  if (now < next_report_time_) return next_report_time_;
  if (scheduler_->is_updating()) return now + kUpdateRetryInterval;
  update_idle_faces(now);
  std::vector<FaceReport> reports;
  reports.reserve(clients_.get_size());
  clients_.visit_faces(*faces_, [&](FaceId face_id, Client& client) {
    reports.push_back(make_report(now, face_id, cpu_fraction, client));
  });
  const std::vector<FaceGrant> grants =
      scheduler_->exchange_reports(now, faces_->get_options().worker_index, std::move(reports));
  auto grant = grants.begin();
  clients_.visit_values([&](FaceId face_id, Client& client) { apply_grant(now, face_id, client, *grant++); });
  report_time_ = now;
  next_report_time_ = clients_.is_empty() && idle_faces_.empty() ? kNoDeadline : get_next_report_time(now);
  return next_report_time_;
}

bool ServiceAgent::is_measuring_link(TimePoint now, FaceId face_id, const Client& client) const {
  const Duration delay =
      faces_->find_face(face_id)->path.is_tcp() ? kMinTcpDeclarationDelay : kMaxDeclarationDelay;
  const TimePoint start_time = client.start_time + delay;
  return !client.demand && now > start_time && now < start_time + kLinkMeasurementDuration;
}

FaceReport ServiceAgent::make_report(TimePoint now, FaceId face_id, double cpu_fraction,
                                     Client& client) const {
  const auto previous = std::exchange(client.counts, faces_->get_answer_counts(face_id));
  const auto to_rate = [&](uint64_t slice_count) {
    return static_cast<double>(slice_count * kSliceBytes) /
           to_seconds(std::max(now - report_time_, kPortSampleInterval / 2));
  };
  const bool is_idle = !client.demand && client.counts.sent_slice_count == previous.sent_slice_count;
  client.idle_count = is_idle ? client.idle_count + 1 : 0;
  const bool is_backlogged = client.counts.queued_slice_count > 0 || is_memory_bound(now);
  client.backlog_fraction =
      client.status.state == ServiceState::kWaiting
          ? 1
          : std::lerp(client.backlog_fraction, is_backlogged ? 1.0 : 0.0, 1.0 / kSamplesPerPeriod);
  const double loss_rate = to_rate(client.counts.lost_slice_count - previous.lost_slice_count);
  const double load = clients_.get_size() < kMinSaturatingFaceCount ? 0 : faces_->get_load();
  FaceReport report{.demand = client.demand,
                    .goodput = to_rate(client.counts.delivered_slice_count - previous.delivered_slice_count),
                    .loss_rate = loss_rate,
                    .is_backlogged = client.backlog_fraction > kMinBacklogFraction,
                    .uses_tcp = faces_->find_face(face_id)->path.is_tcp(),
                    .cpu_load = std::min(load, cpu_fraction),
                    .core_wait_load = std::max(0.0, load - cpu_fraction),
                    .address = get_quota_address(faces_->find_face(face_id)->path.remote.ip)};
  if (!client.is_ordered)
    client.equal_goodput = std::lerp(client.equal_goodput.value_or(0), report.goodput, kEqualGoodputWeight);
  report.is_measuring_link = is_measuring_link(now, face_id, client) && report.goodput > 0;
  report.equal_goodput = client.equal_goodput;
  if (report.demand) {
    report.demand->age += now - client.demand_time;
    const uint64_t delivered_count = client.counts.delivered_slice_count - client.demand_delivered_count;
    report.demand->remaining_bytes -= std::min(report.demand->remaining_bytes, delivered_count * kSliceBytes);
  }
  return report;
}

void ServiceAgent::apply_grant(TimePoint now, FaceId face_id, Client& client, const FaceGrant& grant) {
  // Equal sharing gives each face the same goodput, so a face may also send the repairs of the supported
  // loss.
  const double loss_ratio = static_cast<double>(client.counts.lost_slice_count) /
                            static_cast<double>(client.counts.sent_slice_count + 1);
  const double rate_limit =
      is_measuring_link(now, face_id, client) || is_memory_bound(now) ? INFINITY : grant.rate_limit;
  faces_->set_send_rate_limit(face_id, rate_limit / kSliceBytes / (1 - std::min(loss_ratio, kSupportedLoss)));
  client.is_ordered = grant.is_ordered;
  update_status(now, face_id, client, grant.status);
}

void ServiceAgent::update_status(TimePoint now, FaceId face_id, Client& client, ServiceStatus status) {
  const Duration elapsed_time = now - client.status_time;
  const Duration error = std::chrono::abs(client.status.finish_delay - elapsed_time - status.finish_delay);
  const bool has_new_estimate = status.state != ServiceState::kUnordered &&
                                elapsed_time >= kEstimateInterval &&
                                error > kEstimateTolerance + (status.finish_delay / 10);
  const uint64_t served_rate_bps = status.state == ServiceState::kServed ? status.start_rate_bps : 0;
  const bool has_higher_rate =
      static_cast<double>(served_rate_bps) > kMinRateStep * static_cast<double>(client.served_rate_bps);
  if (has_higher_rate || served_rate_bps < client.served_rate_bps) client.served_rate_bps = served_rate_bps;
  if (status.state == client.status.state && !has_new_estimate && !has_higher_rate) return;
  const bool ends_wait =
      client.status.state == ServiceState::kWaiting && status.state != ServiceState::kWaiting;
  const bool raises_rate = ends_wait || has_higher_rate;
  if (!raises_rate) status.start_rate_bps = 0;
  client.status = status;
  client.status_time = now;
  faces_->send_message(face_id, MessageChannel::kService, encode_service_message(status),
                       raises_rate ? MessageUrgency::kCritical : MessageUrgency::kRoutine);
}

}  // namespace rankcast
