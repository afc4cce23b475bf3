#include "names/checkpoint_exchange.hpp"

namespace rankcast {
namespace {

/// Longer than the loss repair and the route changes that delay an honest next hop.
constexpr Duration kNextHopTimeout = 1s;

}  // namespace

bool CheckpointExchange::add_checkpoint(FaceId face_id, const LogCheckpoint& checkpoint,
                                        const VerifyingKey& run_key) {
  if (checkpoint.version == 0 ||
      (checkpoint != newest_checkpoint_ && !is_statement_signed(checkpoint, run_key)))
    return false;
  if (checkpoint.version > newest_checkpoint_.version) newest_checkpoint_ = checkpoint;
  received_versions_[face_id] = checkpoint.version;
  return true;
}

void CheckpointExchange::announce_checkpoint(const LogCheckpoint& checkpoint, const NeighborMap& neighbors,
                                             const RoutingMessageSender& send_message) {
  for (const auto& [face_id, neighbor] : neighbors) {
    if (neighbor.state == NeighborState::kSilent || neighbor.role == Role::kPublisher) continue;
    uint64_t& sent_version = sent_versions_[face_id];
    if (checkpoint.version <= sent_version) continue;
    sent_version = checkpoint.version;
    send_message(face_id, checkpoint);
  }
}

void CheckpointExchange::remove_neighbor(FaceId face_id) {
  received_versions_.erase(face_id);
  sent_versions_.erase(face_id);
}

std::optional<FaceId> CheckpointExchange::select_fallback(TimePoint now, uint64_t checkpoint_version) {
  std::erase_if(received_versions_, [&](const auto& item) { return item.second <= checkpoint_version; });
  if (received_versions_.empty()) {
    lag_.reset();
    return std::nullopt;
  }
  if (!lag_ || checkpoint_version >= lag_->target_version)
    lag_ = {std::ranges::max(std::views::values(received_versions_)), kNextHopTimeout, now + kNextHopTimeout};
  if (now >= lag_->turn_end_time) {
    const auto next = received_versions_.upper_bound(lag_->fallback.value_or(FaceId{}));
    lag_->fallback = (next == received_versions_.end() ? received_versions_.begin() : next)->first;
    lag_->turn_end_time = now + lag_->turn_duration;
    // Some turn must last long enough for a whole log, because any other turn can leave a gap.
    if (received_versions_.size() > 1) lag_->turn_duration *= 2;
  }
  return lag_->fallback && received_versions_.contains(*lag_->fallback) ? lag_->fallback : std::nullopt;
}

}  // namespace rankcast
