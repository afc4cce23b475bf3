// The link model of both back ends. It stores no packets: behind a private FIFO queue, each packet's outcome
// is known when the packet is sent. One thread at a time uses a model.
#pragma once

#include "base/random.hpp"
#include "testbed/link/delay_histogram.hpp"
#include "testbed/link/link_parameters.hpp"
#include "testbed/link/shared_bytes.hpp"

namespace rankcast::testbed {

/// The stages that can drop a packet, in the order in which they apply.
enum class LinkDrop : uint8_t { kNone, kBlocked, kMtu, kPolicer, kQueue, kLoss };

struct Transmission {
  LinkDrop drop = LinkDrop::kNone;  ///< The other fields are valid only with kNone.
  bool is_duplicated = false;       ///< The packet arrives twice.
  bool is_corrupted = false;        ///< See LinkModel::damage_datagram().
  bool is_truncated = false;
  TimePoint arrival_time;  ///< Non-decreasing, except after a reordered packet.
  Duration queue_delay{};
};

/// Bytes are IP bytes. Delivered counts include duplicates and packets that are still in flight.
struct LinkCounters {
  uint64_t packets_sent = 0;
  uint64_t bytes_sent = 0;
  uint64_t packets_delivered = 0;
  uint64_t bytes_delivered = 0;
  std::array<uint64_t, 6> drops{};

  [[nodiscard]] uint64_t get_drop_count(LinkDrop drop) const { return drops[static_cast<size_t>(drop)]; }
};

/// One direction of one link.
class LinkModel {
 public:
  LinkModel(DirectionParameters parameters, uint64_t seed);

  /// Sends an IP packet of `ip_size_bytes`. `now` must not decrease.
  Transmission transmit_packet(TimePoint now, size_t ip_size_bytes);

  // The stages of transmit_packet(), for a caller that has its own queue.

  /// Counts the packet as sent, and applies the blocks and the MTU.
  LinkDrop admit_packet(size_t ip_size_bytes);

  /// Returns false if the policer drops the packet.
  bool take_policer_tokens(TimePoint now, size_t ip_size_bytes);
  [[nodiscard]] Duration compute_service_time(TimePoint start_time, double size_bytes) const;

  /// Returns whether the next transmitted packet is lost. propagate_packet() includes it.
  bool sample_loss();

  /// Applies the loss, the delay and the damage to a packet whose last bit is sent at `departure_time`.
  Transmission propagate_packet(TimePoint departure_time);

  /// Counts a packet that has left the last hop of its route. Returns false if an added loss, or a block that
  /// has started since admit_packet(), drops it.
  bool deliver_packet(size_t ip_size_bytes, Duration queue_delay);

  /// Applies the corruption and truncation of `transmission` to the UDP payload, and returns its new size.
  size_t damage_datagram(const Transmission& transmission, MutableByteSpan datagram);

  /// The same, without changing the bytes that `datagram` shares.
  void damage_datagram(const Transmission& transmission, SharedBytes& datagram) {
    if (!transmission.is_corrupted && !transmission.is_truncated) return;
    SharedBytes copy(datagram.get_bytes());
    datagram = copy.share_part(0, damage_datagram(transmission, copy.get_mutable_bytes()));
  }

  /// Sets the reference of the rate and delay cycles. The default is TimePoint{}.
  void set_time_zero(TimePoint time_zero) { time_zero_ = time_zero; }
  void set_mtu(size_t mtu_bytes) { parameters_.mtu_bytes = mtu_bytes; }

  /// Multiplies the rate for later packets. No packet may be sent while it is zero. kUnlimitedRate also
  /// suspends the policer.
  void set_rate_factor(double rate_factor);
  [[nodiscard]] double get_rate_factor() const { return rate_factor_; }

  /// Each added loss drops packets independently, after the queue. `probability` identifies it for its
  /// removal.
  void update_added_losses(double probability, bool is_added);

  /// Applies to later packets.
  void set_parameters(DirectionParameters parameters);

  /// Every packet is dropped while at least one block exists, so overlapping faults combine.
  void add_block() { ++block_count_; }
  void remove_block() { --block_count_; }
  void update_blocks(bool is_added) { block_count_ += is_added ? 1 : -1; }
  [[nodiscard]] bool is_blocked() const { return block_count_ > 0; }

  [[nodiscard]] const DirectionParameters& get_parameters() const { return parameters_; }
  [[nodiscard]] const LinkCounters& get_counters() const { return counters_; }
  [[nodiscard]] const DelayHistogram& get_queue_delays() const { return queue_delays_; }

 private:
  Transmission drop_packet(LinkDrop drop);
  void count_delivery(size_t ip_size_bytes, Duration queue_delay);
  void drain_queue(TimePoint now);
  TimePoint compute_arrival_time(TimePoint departure_time);
  bool sample_added_losses();
  bool sample_event(double probability) { return probability > 0 && random_.sample_uniform() < probability; }

  DirectionParameters parameters_;
  Random random_;
  TimePoint time_zero_;
  TimePoint update_time_;
  TimePoint policer_update_time_;
  TimePoint last_arrival_time_;
  double rate_factor_ = 1;
  double nanoseconds_per_byte_ = 0;
  double buffer_bytes_ = 0;
  double queue_bytes_ = 0;  ///< Cross traffic is included as a fluid.
  double policer_tokens_bytes_ = 0;
  int block_count_ = 0;
  bool is_in_loss_burst_ = false;
  std::vector<double> added_losses_;
  LinkCounters counters_;
  DelayHistogram queue_delays_;
};

}  // namespace rankcast::testbed
