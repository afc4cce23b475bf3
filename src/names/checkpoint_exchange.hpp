// Neighbors tell each other which checkpoint of each log they have. If a next hop withholds a log, a node can
// then copy it from any neighbor that has it.
#pragma once

#include "names/catalog.hpp"
#include "routing/neighbor_table.hpp"

namespace rankcast {

/// The state of one log.
class CheckpointExchange {
 public:
  /// Returns whether the origin has signed `checkpoint`. If so, records that the neighbor has it.
  bool add_checkpoint(FaceId face_id, const LogCheckpoint& checkpoint, const VerifyingKey& run_key);

  /// Sends `checkpoint`, which this node has reached, to the neighbors that do not know that.
  void announce_checkpoint(const LogCheckpoint& checkpoint, const NeighborMap& neighbors,
                           const RoutingMessageSender& send_message);

  /// Records that the neighbor needs no announcement of `version`.
  void skip_announcement(FaceId face_id, uint64_t version) { sent_versions_[face_id] = version; }
  void remove_neighbor(FaceId face_id);

  /// While the replica's checkpoint stays behind those of neighbors, selects each of them in turn, for twice
  /// as long as the previous one. Returns nullopt if a next hop should supply the log.
  std::optional<FaceId> select_fallback(TimePoint now, uint64_t checkpoint_version);

  /// Returns when select_fallback() selects the next neighbor.
  [[nodiscard]] TimePoint get_deadline() const { return lag_ ? lag_->turn_end_time : kNoDeadline; }

 private:
  struct Lag {
    uint64_t target_version = 0;
    Duration turn_duration{};
    TimePoint turn_end_time;
    std::optional<FaceId> fallback;
  };

  LogCheckpoint newest_checkpoint_;               ///< Spares the verification of its copies.
  std::map<FaceId, uint64_t> received_versions_;  ///< Only those above the replica's checkpoint.
  std::map<FaceId, uint64_t> sent_versions_;
  std::optional<Lag> lag_;
};

}  // namespace rankcast
