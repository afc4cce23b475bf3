// One direction of a link that stores its packets, because their outcome depends on later events: packets of
// other senders, the decisions of an AQM, or a change of the rate. One thread at a time uses it.
#pragma once

#include "testbed/link/arrival_queue.hpp"
#include "testbed/link/hop_plan.hpp"
#include "testbed/link/link.hpp"
#include "testbed/link/link_load.hpp"
#include "testbed/link/queue_discipline.hpp"
#include "testbed/link/tcp_flows.hpp"

namespace rankcast::testbed {

class QueuedLink {
 public:
  using PacketReceiver = std::function<void(LinkPacket&&)>;

  QueuedLink(const DirectionParameters& parameters, uint64_t seed, QueuedLinkOptions options = {});
  QueuedLink(const HopPlan& plan, size_t directed_hop_index)
      : QueuedLink(plan.get_parameters(directed_hop_index), plan.get_seed(directed_hop_index),
                   plan.hops[directed_hop_index / 2].options) {}
  QueuedLink(const QueuedLink&) = delete;
  QueuedLink& operator=(const QueuedLink&) = delete;

  /// Stores a packet that reaches the link at `packet.time`. Flows may be added in any order. A packet from
  /// before the last event counts as arriving at that event.
  void add_packet(LinkPacket&& packet) { arrivals_.push_packet(std::move(packet)); }

  /// Runs the events before `end_time`. `receiver` gets each packet by the start of its transmission, with
  /// the time at which it reaches the other end.
  void run_until(TimePoint end_time, const PacketReceiver& receiver);
  [[nodiscard]] TimePoint get_next_event_time() const {
    return std::min(get_next_arrival_time(),
                    queued_packet_count_ > 0 ? get_next_departure_time() : kNoDeadline);
  }
  [[nodiscard]] TimePoint get_last_event_time() const { return now_; }

  /// Multiplies the rate from `now`, in place of the previous `rate_factor`. Zero stops the transmitter.
  void set_rate_factor(TimePoint now, double rate_factor);

  /// Sets the reference of the cycles, and starts the TCP flows and the record of the load.
  void set_time_zero(TimePoint time_zero);
  [[nodiscard]] const LinkLoad& get_load() const { return load_; }

 private:
  [[nodiscard]] TimePoint get_next_arrival_time() const { return std::max(now_, arrivals_.get_front_time()); }
  [[nodiscard]] TimePoint get_next_departure_time() const {
    if (queued_packet_count_ + queued_background_count_ == 0 || model_.get_rate_factor() == 0)
      return kNoDeadline;
    return std::max(now_, transmission_end_time_);
  }

  QueueDiscipline& get_queue() { return queue_ ? *queue_ : create_queue(); }
  QueueDiscipline& create_queue();

  /// Runs the next event of a link with cross traffic or TCP flows, or returns false if that is the arrival
  /// at `time`, the result of get_next_event_time().
  bool run_background_event(TimePoint time, const PacketReceiver& receiver);

  /// Returns false if the MTU or the policer drops the packet.
  bool admit_arrival(const LinkPacket& packet);
  void enqueue_arrival();
  void pass_on_arrival(const PacketReceiver& receiver);
  void transmit_packet(TimePoint start_time, LinkPacket& packet, const PacketReceiver& receiver);
  void skip_idle_period(TimePoint end_time);
  void enqueue_cross_traffic();
  void run_tcp_event();
  void transmit_next_packet(const PacketReceiver& receiver);
  void handle_queue_drop(const LinkPacket& packet);
  void count_packet(uint64_t& counter) const { counter += now_ >= time_zero_ ? 1 : 0; }
  void count_drop();

  /// Adds `value` to the interval of `time` in `series`, which is a member of `load_`.
  void add_load(std::vector<uint64_t>& series, TimePoint time, uint64_t value);

  LinkModel model_;
  uint64_t queue_seed_;
  std::unique_ptr<QueueDiscipline> queue_;  ///< Created for the first packet.
  ArrivalQueue arrivals_;
  size_t queued_packet_count_ = 0;       ///< Of add_packet().
  size_t queued_background_count_ = 0;   ///< Of cross traffic and TCP flows.
  std::unique_ptr<TcpFlows> tcp_flows_;  ///< Created for the first packet after set_time_zero().
  TimePoint tcp_resume_time_;            ///< The flows send nothing before it.
  TimePoint now_;
  TimePoint transmission_end_time_;
  TimePoint next_cross_traffic_time_;
  TimePoint time_zero_ = kNoDeadline;
  bool has_background_traffic_;
  bool has_load_series_;
  bool passes_on_arrivals_;

  // With `passes_on_arrivals_`: the packets whose transmission has not started.
  struct WaitingPacket {
    TimePoint start_time;
    size_t size_bytes = 0;
  };
  std::vector<WaitingPacket> waiting_packets_;
  size_t first_waiting_index_ = 0;
  size_t free_buffer_bytes_;

  LinkLoad load_;
};

}  // namespace rankcast::testbed
