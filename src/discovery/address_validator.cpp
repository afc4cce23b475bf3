#include "discovery/address_validator.hpp"

namespace rankcast {
namespace {

// A neighbor that names the address of a third party causes one packet of 21 bytes per interval at most.
constexpr int kChallengeCount = 4;
constexpr Duration kChallengeInterval = 250ms;

}  // namespace

AddressValidator::AddressValidator(const FaceTable& faces, AnnouncementLog& log)
    : faces_(&faces),
      log_(&log),
      random_(compute_hmac(faces.get_options().random_seed, as_byte_span("address challenges"))) {}

void AddressValidator::handle_claim(TimePoint now, FaceId face_id, AddressClaim claim) {
  const FaceInfo& face = *faces_->find_face(face_id);
  if (face.remote_role != Role::kRouter || claim.node_id != face.remote_node_id) return;
  if (claim.address == face.path.remote) {
    confirm_claim(now, claim);
  } else if (is_referable_address(claim.address, face.path.remote.ip)) {
    PendingClaim& pending = pending_claims_[face_id];
    pending = {std::move(claim), random_.generate_integer(), kChallengeCount, pending.challenge_time};
  }
}

void AddressValidator::handle_proof(TimePoint now, FaceId face_id, const AddressProof& proof) {
  const auto pending = pending_claims_.find(face_id);
  if (pending == pending_claims_.end() || pending->second.nonce != proof.nonce) return;
  confirm_claim(now, pending->second.claim);
  pending_claims_.erase(pending);
}

void AddressValidator::confirm_claim(TimePoint now, const AddressClaim& claim) {
  const IdentityPointer& identity = faces_->get_options().identity;
  const auto announcement = std::make_shared<const CheckedAnnouncement>(
      Announcement{claim, countersign_claim(claim, *identity), kAnnouncementLifetime,
                   faces_->get_options().node_id},
      faces_->get_trusted_roots());
  if (!announcement->is_valid()) return;
  log_->add_announcement(now, announcement, std::nullopt);
  withdrawals_[claim.node_id] = {claim.get_announcer_id(), claim.sequence_number};
}

void AddressValidator::withdraw_confirmation(NodeId node_id) {
  if (const auto withdrawal = withdrawals_.extract(node_id))
    log_->add_withdrawal(withdrawal.mapped(), std::nullopt);
}

TimePoint AddressValidator::poll(TimePoint now, DatagramSink& sink) {
  std::erase_if(pending_claims_, [&](const auto& item) {
    return item.second.remaining_challenge_count == 0 && now >= item.second.challenge_time;
  });
  TimePoint deadline = kNoDeadline;
  for (auto& [face_id, pending] : pending_claims_) {
    if (now >= pending.challenge_time) {
      sink.send_datagram({.remote = pending.claim.address},
                         encode_address_challenge({faces_->get_options().node_id, pending.nonce}));
      --pending.remaining_challenge_count;
      pending.challenge_time = now + kChallengeInterval;
    }
    deadline = std::min(deadline, pending.challenge_time);
  }
  return deadline;
}

}  // namespace rankcast
