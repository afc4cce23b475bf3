#include "face/udp/repeat_policy.hpp"

#include <algorithm>
#include <utility>

namespace rankcast {
namespace {

struct SeriesShape {
  int packet_count;
  int packets_per_round_trip;
};

constexpr SeriesShape kLossFreeSeries{8, 16};
constexpr SeriesShape kLossySeries{48, 64};
constexpr Duration kLossMemory = 60s;

// The first packets of a series need no budget, and follow each other closely.
constexpr int kMinSeriesPackets = 3;
constexpr Duration kMaxInitialInterval = 1ms;
constexpr Duration kMinInterval = 500us;
constexpr Duration kMaxInterval = 10ms;

// The budget covers one small fetch. One timeout adds little to a longer fetch.
constexpr double kMaxBudgetPackets = 128;
constexpr Duration kClientBudgetLifetime = 2s;
constexpr double kRefillPerSecond = 100;

// A client's budget covers this many times the repeats if the session loses packets.
constexpr double kLossyBudgetFactor = 3;

// A sender with the window of so few packets stalls if one feedback packet is lost.
constexpr uint64_t kMaxCreditBoundPackets = 128;

// The first timeouts are evidence of a loss burst, and later ones of an outage.
constexpr int kMaxBudgetRefillCount = 2;
constexpr double kTimeoutBudgetPackets = 9;

// Chunk copies use at most 0.17% of the content while Data flows.
constexpr size_t kCopyBytesPerDataPacket = 2;
constexpr size_t kMaxCopyBytes = 700;

// A Control packet is up to twice as large as a Hello, and repeats may use half of a slow uplink.
constexpr int kUplinkPacketTimesPerRepeat = 4;

// Congestion control keeps the queue of Data shorter than this, so a longer one may consist of repeats.
constexpr Duration kMaxDataQueueDelay = 30ms;
constexpr Duration kMaxCongestionSpacing = 25ms;

// The uplink's estimate can come from a transient queue, and late replies make a healthy session seem silent.
constexpr Duration kMaxReplyDelay = 50ms;

}  // namespace

RepeatPolicy::RepeatPolicy(TimePoint now, SessionKind kind)
    : kind_(kind),
      budget_packets_(kind == SessionKind::kReconnectedClient ? 0 : kMaxBudgetPackets),
      refill_time_(now),
      budget_expiry_time_(kind == SessionKind::kNewClient ? now + kClientBudgetLifetime : kNoDeadline) {}

void RepeatPolicy::begin_fetch(TimePoint now) {
  budget_packets_ = kMaxBudgetPackets;
  budget_expiry_time_ = now + kClientBudgetLifetime;
}

void RepeatPolicy::record_timeout(TimePoint now, int attempt_count) {
  record_loss(now);
  if (attempt_count < kMaxBudgetRefillCount)
    budget_packets_ = std::max(budget_packets_, kTimeoutBudgetPackets);
}

bool RepeatPolicy::has_recent_loss(TimePoint now) const { return now < loss_time_ + kLossMemory; }

void RepeatPolicy::begin_packet(TimePoint now, uint64_t data_packet_count) {
  new_data_packet_count_ = data_packet_count - std::exchange(data_packet_count_, data_packet_count);
  const Duration elapsed_time = now - std::exchange(refill_time_, now);
  if (kind_ == SessionKind::kPeer) {
    budget_packets_ =
        std::min(budget_packets_ + (kRefillPerSecond * to_seconds(elapsed_time)), kMaxBudgetPackets);
  } else if (now >= budget_expiry_time_) {
    budget_expiry_time_ = kNoDeadline;
    budget_packets_ = 0;
  }
}

void RepeatPolicy::record_feedback(TimePoint now) {
  if (kind_ == SessionKind::kNewClient && new_data_packet_count_ > 0 &&
      data_packet_count_ < kMaxCreditBoundPackets && has_budget() && has_recent_loss(now)) {
    start_series();
    is_repeating_feedback_ = true;
  }
}

size_t RepeatPolicy::get_extra_copy_bytes(TimePoint now) const {
  if (is_in_series()) return kMaxCopyBytes;
  return has_recent_loss(now) ? std::min(kMaxCopyBytes, kCopyBytesPerDataPacket * new_data_packet_count_) : 0;
}

TimePoint RepeatPolicy::finish_packet(TimePoint now, const RttEstimator& rtt, Duration uplink_packet_time,
                                      bool is_reply_pending) {
  const Duration excess_delay = rtt.get_smoothed() - rtt.get_minimum() - kMaxDataQueueDelay;
  const Duration spacing = std::max(kUplinkPacketTimesPerRepeat * uplink_packet_time,
                                    std::min(excess_delay, kMaxCongestionSpacing));
  link_idle_time_ = now + std::min(spacing, kMaxReplyDelay);
  if (!sent_count_) return kNoDeadline;

  const SeriesShape shape = has_recent_loss(now) ? kLossySeries : kLossFreeSeries;
  const int sent_count = ++*sent_count_;
  const bool is_initial = sent_count < kMinSeriesPackets;
  if (!is_initial && (!is_reply_pending || sent_count >= shape.packet_count || !has_budget())) {
    stop_series();
    return kNoDeadline;
  }
  // A repeat on a slow link costs more, because a fetch there has fewer Data packets.
  double cost_packets = 1 + static_cast<double>(spacing / 4ms);
  if (budget_expiry_time_ != kNoDeadline && has_recent_loss(now)) cost_packets /= kLossyBudgetFactor;
  budget_packets_ = std::max(0.0, budget_packets_ - cost_packets);
  const Duration interval =
      std::clamp<Duration>(rtt.get_smoothed() / shape.packets_per_round_trip, kMinInterval,
                           is_initial ? kMaxInitialInterval : kMaxInterval);
  return now + std::max(interval, spacing);
}

}  // namespace rankcast
