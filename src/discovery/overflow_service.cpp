#include "discovery/overflow_service.hpp"

#include <climits>
#include <cmath>
#include <utility>

#include "discovery/discovery_messages.hpp"
#include "discovery/offer_policy.hpp"
#include "discovery/referral_service.hpp"

namespace rankcast {
namespace {

constexpr Duration kNoticeUpdateInterval = 250ms;

/// In this time a client moves, and the report of its new router returns.
constexpr Duration kMinOfferInterval = 1s;

/// A long backlog is balanced in this many steps, which bounds the work for each client.
constexpr int kOfferCountPerBacklogTime = 100;

/// A router with room learns this late that a client has become remote, as after a region's restart.
constexpr Duration kIdleOfferInterval = 4s;

/// A client without a slice for this long waits for a release or for its turn, so it needs no part of the
/// limit.
constexpr Duration kClientIdleTime = 1s;

/// A datagram with the headers of IPv6 and UDP.
constexpr size_t kMaxIpPacketBytes = kMaxDatagramBytes + 48;

/// A group with room for one in this many routers keeps its clients.
constexpr size_t kOfferGroupSize = 8;

}  // namespace

OverflowService::OverflowService(FaceTable& faces, RouterDiscovery& router)
    : faces_(&faces),
      router_(&router),
      random_(SecureRandom(compute_hmac(faces.get_options().random_seed, as_byte_span("offers")))
                  .generate_integer()) {
  faces.add_listener(*this);
}

void OverflowService::handle_face_up(TimePoint now, FaceId face_id) {
  const FaceInfo& face = *faces_->find_face(face_id);
  if (face.remote_role != Role::kClient) return;
  Client& client = clients_.set_value(face_id, {.data_time = now});
  const Overload overload = router_->load_meter.get_overload();
  // The client cannot judge an offer before it has measured its link.
  std::ignore = make_offers(now, {}, Overload::kNone, face_id, client);
  client.offer_time = now + kMinOfferInterval;
  // A crowd can arrive within one update interval.
  if (client.is_remote) {
    ++remote_load_.client_count;
    ++remote_load_.active_count;
    router_->load_meter.set_remote_load(faces_->get_options().worker_index, remote_load_);
  }
  send_notice(face_id, client, overload, {});
  if (next_update_time_ != kNoDeadline) return;
  update_time_ = now;
  next_update_time_ = now + kNoticeUpdateInterval;
}

void OverflowService::handle_face_down(TimePoint /*now*/, FaceId face_id) { clients_.remove_entry(face_id); }

TimePoint OverflowService::poll(TimePoint now) {
  if (now < next_update_time_) return next_update_time_;
  const Overload overload = router_->load_meter.get_overload();
  const PortLoad load = router_->get_port_load();
  RemoteLoad remote_load;
  const double interval_s = to_seconds(now - std::exchange(update_time_, now));
  clients_.visit_values([&](FaceId face_id, Client& client) {
    if (client.is_remote) {
      const uint64_t total_bytes = count_sent_ip_bytes(*faces_->find_face(face_id));
      const uint64_t sent_bytes = total_bytes - std::exchange(client.sent_bytes, total_bytes);
      const uint64_t slice_count = faces_->get_answer_counts(face_id).sent_slice_count;
      if (std::exchange(client.slice_count, slice_count) != slice_count) client.data_time = now;
      client.is_active = now < client.data_time + kClientIdleTime;
      remote_load.active_count += client.is_active ? 1 : 0;
      remote_bytes_ += sent_bytes;
      remote_load.egress_bps += CHAR_BIT * static_cast<double>(sent_bytes) / interval_s;
      ++remote_load.client_count;
    }
    if (is_overloaded(overload) && !is_overloaded(client.notice.overload)) client.offer_time = now;
    send_notice(face_id, client, overload,
                now >= client.offer_time ? make_offers(now, load, overload, face_id, client)
                                         : std::vector<ReferredRouter>());
  });
  remote_load_ = remote_load;
  router_->load_meter.set_remote_load(faces_->get_options().worker_index, remote_load_);
  next_update_time_ = clients_.is_empty() ? kNoDeadline : now + kNoticeUpdateInterval;
  return next_update_time_;
}

std::vector<ReferredRouter> OverflowService::make_offers(TimePoint now, const PortLoad& load,
                                                         Overload overload, FaceId face_id, Client& client) {
  const DiscoveryOptions& options = router_->options;
  if (!options.has_settings()) return {};
  const FaceInfo& face = *faces_->find_face(face_id);
  const IpAddress& client_ip = face.path.remote.ip;
  const std::vector<RouterSample> samples =
      router_->referral_table.sample_router_groups(now, client_ip, kOfferGroupSize, random_);
  const auto own_sample = std::ranges::find_if(
      samples, [&](const RouterSample& sample) { return options.is_own_address(sample.address); });
  const RouterSample own{.address = own_sample == samples.end() ? SocketAddress{} : own_sample->address,
                         .prefix_length = find_longest_match(options.client_prefixes, client_ip),
                         .load = load};
  if (!client.is_remote) client.sent_bytes = count_sent_ip_bytes(face);
  client.is_remote = !samples.empty() && samples.front().prefix_length > own.prefix_length;
  client.offer_time = now + (load.is_full() || client.is_remote
                                 ? std::max(kMinOfferInterval, load.backlog_time / kOfferCountPerBacklogTime)
                                 : kIdleOfferInterval);
  const ClientTurn turn =
      std::isfinite(face.send_rate_limit_pps) ? ClientTurn::kWaiting : ClientTurn::kServed;
  std::vector<ReferredRouter> offers = select_offers(now, own, overload, turn, samples, random_);
  if (!offers.empty() && is_overloaded(overload)) router_->load_meter.add_trial();
  return offers;
}

void OverflowService::send_notice(FaceId face_id, Client& client, Overload overload,
                                  std::vector<ReferredRouter> offers) {
  LoadNotice notice{.overload = overload};
  if (const std::optional<double>& limit_bps = router_->options.overflow_limit_bps;
      limit_bps && client.is_remote) {
    // All idle clients can start at once, so each has the part that it would then get.
    const RemoteLoad load = router_->load_meter.get_remote_load();
    const size_t client_count = std::max<size_t>(client.is_active ? load.active_count : load.client_count, 1);
    const double rate_pps = *limit_bps / CHAR_BIT / kMaxIpPacketBytes / static_cast<double>(client_count);
    const bool is_unchanged =
        client.notice.rate_limit_pps && is_within_load_tolerance(*client.notice.rate_limit_pps, rate_pps);
    notice.rate_limit_pps = is_unchanged ? client.notice.rate_limit_pps
                                         : static_cast<uint32_t>(std::min<double>(rate_pps, UINT32_MAX));
  }
  if (std::exchange(client.notice, notice) == notice && offers.empty()) return;
  offer_count_ += offers.empty() ? 0 : 1;
  notice.offers = std::move(offers);
  faces_->send_message(face_id, MessageChannel::kDiscovery, encode_discovery_message(notice),
                       MessageUrgency::kRoutine);
}

void OverflowService::collect_metrics(MetricList& metrics) const {
  metrics.add_counter("rankcast_offers_sent_total", "Offers of a less loaded or nearer router to a client.",
                      offer_count_);
  metrics.add_counter("rankcast_remote_client_bytes_total",
                      "IP bytes sent to clients for which other routers have a longer prefix.",
                      remote_bytes_);
}

}  // namespace rankcast
