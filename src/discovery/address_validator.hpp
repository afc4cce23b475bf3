// Confirms that neighbors receive packets at the public addresses that they claim.
#pragma once

#include "base/random.hpp"
#include "discovery/announcement_log.hpp"
#include "face/face_table.hpp"

namespace rankcast {

class AddressValidator {
 public:
  /// Adds each confirmed claim to `log`.
  AddressValidator(const FaceTable& faces, AnnouncementLog& log);

  void handle_claim(TimePoint now, FaceId face_id, AddressClaim claim);
  void handle_proof(TimePoint now, FaceId face_id, const AddressProof& proof);

  /// Withdraws the announcement that this node has confirmed for the neighbor.
  void withdraw_confirmation(NodeId node_id);

  /// Sends the challenges that are due. Returns the next deadline.
  TimePoint poll(TimePoint now, DatagramSink& sink);

 private:
  struct PendingClaim {
    AddressClaim claim;
    uint64_t nonce = 0;
    int remaining_challenge_count = 0;
    TimePoint challenge_time;
  };

  void confirm_claim(TimePoint now, const AddressClaim& claim);

  const FaceTable* faces_;
  AnnouncementLog* log_;
  SecureRandom random_;
  std::map<FaceId, PendingClaim> pending_claims_;
  std::map<NodeId, Withdrawal> withdrawals_;  ///< For each confirmed claim.
};

}  // namespace rankcast
