#include "discovery/referral_service.hpp"

#include <cmath>
#include <utility>

#include "discovery/discovery_messages.hpp"

namespace rankcast {
namespace {

constexpr size_t kNearRouterCount = 8;
constexpr size_t kRemoteRouterCount = 2;

/// Keeps a redirect below twice the size of its Hello.
constexpr size_t kRedirectRouterCount = 2;
constexpr Duration kLoadSampleInterval = 250ms;

/// A sample covers two or three periods of a quota, so single samples vary by 20%.
constexpr double kQuotaSampleWeight = 0.25;

}  // namespace

Referral make_referral(TimePoint now, RouterDiscovery& router, const IpAddress& client_ip, Random& random) {
  const DiscoveryOptions& options = router.options;
  Referral referral{.load = router.load_meter.get_load()};
  std::vector<RouterSample> samples =
      router.referral_table.sample_routers(now, client_ip, kNearRouterCount, kRemoteRouterCount, random);
  if (samples.empty()) return referral;
  const auto is_self = [&](const RouterSample& sample) { return options.is_own_address(sample.address); };
  std::ranges::stable_sort(samples, {}, [&](const RouterSample& sample) {
    return std::pair(
        -sample.prefix_length,
        sample.load.is_full() || (is_self(sample) ? referral.load != RouterLoad::kNormal : sample.is_busy));
  });
  const RouterSample first = samples.front();
  const int own_length = find_longest_match(options.client_prefixes, client_ip);
  const int near_length = std::max(own_length, first.prefix_length);
  for (const RouterSample& sample : samples) {
    if (!is_self(sample)) referral.routers.push_back({sample.address, sample.prefix_length < near_length});
  }

  referral.is_remote = own_length < near_length && options.has_settings();
  // The routers of one prefix get equal shares of its clients, whichever of them the clients start with.
  const bool shares_clients =
      (own_length >= 0 && options.public_address) || referral.load == RouterLoad::kBusy;
  referral.is_redirect = !is_self(first) && (referral.is_remote || referral.load == RouterLoad::kDraining ||
                                             (shares_clients && first.prefix_length == near_length));
  return referral;
}

ReferralService::ReferralService(FaceTable& faces, RouterDiscovery& router)
    : faces_(&faces),
      router_(&router),
      random_(SecureRandom(compute_hmac(faces.get_options().random_seed, as_byte_span("referrals")))
                  .generate_integer()) {
  faces.add_listener(*this);
  faces.set_redirector(std::bind_front(&ReferralService::make_redirect, this));
}

TimePoint ReferralService::poll(TimePoint now) {
  if (now < next_sample_time_) return next_sample_time_;
  next_sample_time_ = now + kLoadSampleInterval;
  router_->load_meter.set_worker_load(faces_->get_options().worker_index, measure_load(now));
  if (faces_->get_options().worker_index == 0) router_->load_meter.update_overload(now);
  const bool is_draining = router_->load_meter.get_load() == RouterLoad::kDraining;
  if (std::exchange(was_draining_, is_draining) != is_draining) {
    for (const FaceId face_id : client_faces_)
      send_referral(face_id,
                    make_referral(now, *router_, faces_->find_face(face_id)->path.remote.ip, random_));
  }
  return next_sample_time_;
}

WorkerLoad ReferralService::measure_load(TimePoint now) {
  const uint64_t total_bytes = faces_->get_client_ip_bytes_sent();
  const uint64_t egress_bytes = total_bytes - std::exchange(sent_bytes_, total_bytes);
  const auto& get_cpu_time = router_->options.get_thread_cpu_time;
  const Duration cpu_time = get_cpu_time ? get_cpu_time() : Duration{};
  const double interval_s = to_seconds(now - std::exchange(sample_time_, now));
  if (const auto& get_quota_time = router_->options.get_quota_time) {
    const Duration quota_time = get_quota_time();
    const double fraction = to_seconds(quota_time - std::exchange(quota_time_, quota_time)) / interval_s;
    quota_fraction_ = std::lerp(quota_fraction_, fraction, kQuotaSampleWeight);
  }
  cpu_fraction_ = std::max(to_seconds(cpu_time - std::exchange(cpu_time_, cpu_time)) / interval_s,
                           std::min(quota_fraction_, 1.0));
  // A thread that another process keeps from running is the limit at a fraction of a core.
  return {std::max(cpu_fraction_, faces_->get_irreducible_load()),
          8 * static_cast<double>(egress_bytes) / interval_s};
}

void ReferralService::handle_face_up(TimePoint now, FaceId face_id) {
  const FaceInfo& face = *faces_->find_face(face_id);
  if (face.remote_role != Role::kClient) return;
  client_faces_.insert(face_id);
  router_->load_meter.add_client();
  Referral referral = make_referral(now, *router_, face.path.remote.ip, random_);
  // The handshake has already decided to keep such a client.
  if (face.remote_parameters.accepts_redirect) referral.is_redirect = false;
  if (referral != Referral{}) send_referral(face_id, referral);
}

void ReferralService::handle_face_down(TimePoint /*now*/, FaceId face_id) {
  if (client_faces_.erase(face_id) > 0) router_->load_meter.remove_client();
}

std::optional<Bytes> ReferralService::make_redirect(TimePoint now, const IpAddress& client_ip) {
  Referral referral = make_referral(now, *router_, client_ip, random_);
  if (!referral.is_redirect) return std::nullopt;
  referral.routers.resize(std::min(referral.routers.size(), kRedirectRouterCount));
  return encode_discovery_message(referral);
}

void ReferralService::send_referral(FaceId face_id, const Referral& referral) {
  faces_->send_message(face_id, MessageChannel::kDiscovery, encode_discovery_message(referral));
}

}  // namespace rankcast
