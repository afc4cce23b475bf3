#include "discovery/announcer.hpp"

#include "base/log.hpp"
#include "base/random.hpp"
#include "discovery/neighbor_monitor.hpp"

namespace rankcast {
namespace {

// The interval between two claims grows by the first value with each that is not confirmed.
constexpr Duration kMinClaimInterval = 1s;
constexpr Duration kMaxClaimInterval = 30s;
constexpr int kClaimCountBeforeWarning = 3;

/// A router that keeps stalling floods one announcement per kMaxClaimInterval. The burst covers an operator's
/// drains, reloads and restarts.
constexpr int kAnnouncementBurstCount = 8;

/// The time in which a new run copies the announcements of its neighbors.
constexpr Duration kOtherRunCheckDelay = 10s;

/// Forged challenges cannot fill the backlog of the face to the validator.
constexpr int kMaxProofsPerClaim = 16;

}  // namespace

Announcer::Announcer(FaceTable& faces, AnnouncementLog& log, const RouterDiscovery& router)
    : faces_(&faces),
      log_(&log),
      router_(&router),
      claim_{.node_id = faces.get_options().node_id,
             .address = router.options.public_address.value_or(SocketAddress{}),
             .client_prefixes = router.options.client_prefixes},
      second_address_nonce_(
          SecureRandom(compute_hmac(faces.get_options().random_seed, as_byte_span("second address")))
              .generate_integer()) {}

TimePoint Announcer::check_second_address(TimePoint now, DatagramSink& sink) {
  const std::optional<SocketAddress>& address = router_->options.second_address;
  if (claim_.second_address == address) return kNoDeadline;
  if (now < second_challenge_time_) return second_challenge_time_;
  if (second_challenge_count_++ == kClaimCountBeforeWarning) {
    log_message(
        LogLevel::kWarning,
        "this router does not reach itself at --public-address {}, so no client is referred to that address",
        address->to_string());
  }
  sink.send_datagram({.remote = *address}, encode_address_challenge({claim_.node_id, second_address_nonce_}));
  second_challenge_time_ = now + std::min(second_challenge_count_ * kMinClaimInterval, kMaxClaimInterval);
  return second_challenge_time_;
}

bool Announcer::is_announced() const {
  const AnnouncementLog::Entry* entry = log_->find_entry(announcer_id_);
  return entry != nullptr && !entry->is_withdrawn();
}

void Announcer::update_announcement(TimePoint now, std::span<const FaceId> neighbors) {
  const RouterLoad load = router_->load_meter.get_load();
  if (load == RouterLoad::kDraining ||
      claim_.signer.certificate_der != faces_->get_options().identity->get_certificate_der())
    log_->add_withdrawal({announcer_id_, claim_.sequence_number}, std::nullopt);
  if (load == RouterLoad::kDraining || neighbors.empty()) return;
  if (load == RouterLoad::kBusy && now >= busy_report_time_) {
    busy_report_time_ = now + kBusyReportInterval;
    for (const FaceId face_id : neighbors)
      faces_->send_message(face_id, MessageChannel::kDiscovery,
                           encode_discovery_message(BusyReport{announcer_id_}));
  }

  // No node withdraws an earlier run that has ended together with its validator and all neighbors of that.
  if (now >= other_run_check_time_) {
    other_run_check_time_ = kNoDeadline;
    log_->withdraw_other_runs(claim_);
  }

  // The validator withdraws the announcement after a crash of this router, so a lost validator is replaced.
  if (is_announced() && log_->find_entry(announcer_id_)->announcement->get_claim() == claim_) {
    unconfirmed_claim_count_ = 0;
    if (validator_face_id_ && std::ranges::count(neighbors, *validator_face_id_) > 0)
      validator_response_time_ = now;
    if (now < claim_time_ + (kAnnouncementLifetime / 2) && validator_face_id_ &&
        now < validator_response_time_ + kValidatorTimeout)
      return;
  }
  const Duration interval =
      std::clamp(unconfirmed_claim_count_ * kMinClaimInterval, kMinClaimInterval, kMaxClaimInterval);
  if (now < std::max(claim_time_ + interval, next_announcement_time_)) return;
  if (unconfirmed_claim_count_ == 0)
    next_announcement_time_ =
        kMaxClaimInterval +
        std::max(next_announcement_time_, now - ((kAnnouncementBurstCount - 1) * kMaxClaimInterval));
  send_claim(now, neighbors[claim_.sequence_number % neighbors.size()]);
}

std::optional<LoadReport> Announcer::make_load_report(TimePoint now) {
  const PortLoad load = router_->get_port_load();
  const PortLoad& reported = load_report_.load;
  const bool has_changed =
      load.accepts_remote_clients != reported.accepts_remote_clients ||
      load.is_filling != reported.is_filling || load.invites_return != reported.invites_return ||
      !is_within_load_tolerance(to_seconds(reported.backlog_time), to_seconds(load.backlog_time));
  // A router without a report counts as having room, so an idle network sends none.
  const bool needs_renewal =
      (load.is_full() || !load.accepts_remote_clients) &&
      (now >= load_report_time_ + (kLoadReportLifetime / 3) || load_report_.announcer_id != announcer_id_);
  if (!is_announced() || (!has_changed && !needs_renewal)) return std::nullopt;
  load_report_time_ = now;
  load_report_ = {announcer_id_, load_report_.sequence_number + 1, load};
  return load_report_;
}

void Announcer::send_claim(TimePoint now, FaceId face_id) {
  if (unconfirmed_claim_count_++ == kClaimCountBeforeWarning) {
    log_message(LogLevel::kWarning,
                "no neighbor reaches this router at --public-address {}, so no client is referred to it",
                claim_.address.to_string());
  }
  if (++claim_.sequence_number == 1) other_run_check_time_ = now + kOtherRunCheckDelay;
  sign_claim(claim_, *faces_->get_options().identity);
  announcer_id_ = claim_.get_announcer_id();
  validator_face_id_ = face_id;
  remaining_proof_count_ = kMaxProofsPerClaim;
  claim_time_ = validator_response_time_ = now;
  faces_->send_message(face_id, MessageChannel::kDiscovery, encode_discovery_message(claim_));
}

void Announcer::handle_face_down(FaceId face_id) {
  if (validator_face_id_ == face_id) validator_face_id_.reset();
}

void Announcer::handle_challenge(const AddressChallenge& challenge) {
  if (challenge.sender_id == claim_.node_id && challenge.nonce == second_address_nonce_)
    claim_.second_address = router_->options.second_address;
  const FaceInfo* face = validator_face_id_ ? faces_->find_face(*validator_face_id_) : nullptr;
  if (face == nullptr || face->remote_node_id != challenge.sender_id || remaining_proof_count_ == 0) return;
  --remaining_proof_count_;
  faces_->send_message(*validator_face_id_, MessageChannel::kDiscovery,
                       encode_discovery_message(AddressProof{challenge.nonce}));
}

}  // namespace rankcast
