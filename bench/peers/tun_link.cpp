// Joins two network namespaces by the testbed's link model, for any IP traffic.
// SIGUSR1 makes the link drop everything, SIGUSR2 resets the counters, and SIGTERM prints them and exits.
#include <netinet/in.h>
#include <poll.h>

#include <CLI/CLI.hpp>
#include <deque>
#include <nlohmann/json.hpp>

#include "base/address.hpp"
#include "bench/tun_device.hpp"
#include "io/signal_receiver.hpp"
#include "io/system.hpp"
#include "testbed/link/queued_link.hpp"

namespace rankcast::testbed {
namespace {

constexpr size_t kMtuBytes = 1500;
constexpr size_t kIpv4ProtocolOffset = 9;
constexpr size_t kIpv4DestinationOffset = 16;
constexpr int kMaxReadsPerPoll = 32;

/// A packet that leaves this long after its arrival time shows that the machine is overloaded.
constexpr Duration kMaxLag = 5ms;

struct LinkArguments {
  std::string server_namespace;
  std::string client_namespace;
  std::string device_name;
  double rate_mbps = 0;
  double rtt_ms = 0;
  double buffer_ms = 0;
  double loss_rate = 0;
  double mean_burst_packets = 1;
  std::string queue_name = "fifo";
  std::string udp = "allowed";
  double jitter_ms = 0;
  double policer_mbps = 0;
  std::vector<double> rate_multipliers;
  double rate_interval_ms = 1000;
  uint64_t seed = 1;
};

/// One direction of the link.
class PacketForwarder {
 public:
  PacketForwarder(int input, int output, const DirectionParameters& parameters, uint64_t seed)
      : input_(input), output_(output), link_(parameters, seed) {
    link_.set_time_zero(get_current_time());
  }

  void read_packets() {
    std::array<uint8_t, kMtuBytes> buffer{};
    for (int count = 0; count < kMaxReadsPerPoll; ++count) {
      const ssize_t size_bytes = read(input_, buffer.data(), buffer.size());
      if (size_bytes < 0) return;
      if (is_blocked_ || (is_udp_blocked_ && buffer[kIpv4ProtocolOffset] == IPPROTO_UDP)) continue;
      link_.add_packet({.time = get_current_time(),
                        .datagram = SharedBytes(ByteSpan(buffer).first(static_cast<size_t>(size_bytes))),
                        .ip_size_bytes = static_cast<uint32_t>(size_bytes)});
    }
  }

  /// Returns the next deadline.
  TimePoint deliver_packets(TimePoint now) {
    link_.run_until(now, [this](LinkPacket packet) { in_flight_.push_back(std::move(packet)); });
    for (; !in_flight_.empty() && in_flight_.front().time <= now; in_flight_.pop_front()) {
      const LinkPacket& packet = in_flight_.front();
      const ByteSpan bytes = packet.datagram.get_bytes();
      if (write(output_, bytes.data(), bytes.size()) < 0) continue;
      ++packet_count_;
      if (now - packet.time > kMaxLag) ++late_packet_count_;
      queue_delays_.add_sample(packet.queue_delay);
      bytes_by_destination_[load_big_endian(&bytes[kIpv4DestinationOffset], sizeof(uint32_t))] +=
          packet.ip_size_bytes;
    }
    // The link keeps the order of packets, so its events can wait for the next delivery.
    return in_flight_.empty() ? link_.get_next_event_time() : in_flight_.front().time;
  }

  void block_packets() { is_blocked_ = true; }
  void block_udp() { is_udp_blocked_ = true; }
  void reset_byte_counts() {
    bytes_by_destination_.clear();
    queue_delays_ = {};
  }

  [[nodiscard]] nlohmann::json get_counters() const {
    nlohmann::json bytes = nlohmann::json::object();
    for (const auto& [address, count] : bytes_by_destination_)
      bytes[IpAddress::from_ipv4(address).to_string()] = count;
    return {{"packets", packet_count_},
            {"late_packets", late_packet_count_},
            {"queue_drops", link_.get_load().packets_dropped},
            {"queue_delay_p95_ms", 1e3 * to_seconds(queue_delays_.get_quantile(0.95))},
            {"bytes", bytes}};
  }

 private:
  int input_;
  int output_;
  QueuedLink link_;
  std::deque<LinkPacket> in_flight_;
  std::map<uint32_t, uint64_t> bytes_by_destination_;
  DelayHistogram queue_delays_;
  uint64_t packet_count_ = 0;
  uint64_t late_packet_count_ = 0;
  bool is_blocked_ = false;
  bool is_udp_blocked_ = false;
};

/// Returns the next signal.
int forward_packets(std::array<PacketForwarder, 2>& forwarders, std::array<pollfd, 3>& events,
                    const SignalReceiver& signals) {
  do {
    const TimePoint now = get_current_time();
    const TimePoint deadline =
        std::min(forwarders[0].deliver_packets(now), forwarders[1].deliver_packets(now));
    const timespec timeout{0, std::clamp<Duration>(deadline - get_current_time(), 0ns, 500ms).count()};
    throw_if_failed(ppoll(events.data(), events.size(), &timeout, nullptr), "ppoll");
    for (size_t index = 0; index < forwarders.size(); ++index) {
      if (events[index].revents != 0) forwarders[index].read_packets();
    }
  } while (events[2].revents == 0);
  return signals.wait_for_signal();
}

void run_link(const LinkArguments& arguments) {
  const SignalReceiver signals({SIGTERM, SIGUSR1, SIGUSR2});
  const FileDescriptor server = open_tun_device(arguments.server_namespace, arguments.device_name);
  const FileDescriptor client = open_tun_device(arguments.client_namespace, arguments.device_name);
  DirectionParameters parameters =
      make_symmetric_link(arguments.rate_mbps, from_seconds(arguments.rtt_ms / 1000), arguments.loss_rate,
                          arguments.mean_burst_packets)
          .downlink;
  parameters.buffer = from_seconds(arguments.buffer_ms / 1000);
  parameters.queue =
      static_cast<QueueKind>(std::ranges::find(kQueueNames, arguments.queue_name) - kQueueNames.begin());
  parameters.jitter = from_seconds(arguments.jitter_ms / 1000);
  DirectionParameters downlink = parameters;
  if (arguments.policer_mbps > 0) downlink.policer_rate_bps = 1e6 * arguments.policer_mbps;
  downlink.rate_cycle = {arguments.rate_multipliers, from_seconds(arguments.rate_interval_ms / 1000)};
  std::array forwarders{PacketForwarder(server.get(), client.get(), downlink, 2 * arguments.seed),
                        PacketForwarder(client.get(), server.get(), parameters, (2 * arguments.seed) + 1)};
  if (arguments.udp == "blocked") std::ranges::for_each(forwarders, &PacketForwarder::block_udp);
  std::array<pollfd, 3> events{
      {{server.get(), POLLIN}, {client.get(), POLLIN}, {signals.get_descriptor(), POLLIN}}};
  std::cout << "ready\n" << std::flush;
  for (int signal_number = 0; signal_number != SIGTERM;) {
    signal_number = forward_packets(forwarders, events, signals);
    for (PacketForwarder& forwarder : forwarders) {
      if (signal_number == SIGUSR1) forwarder.block_packets();
      if (signal_number == SIGUSR2) forwarder.reset_byte_counts();
    }
  }
  std::cout << nlohmann::json{{"downlink", forwarders[0].get_counters()},
                              {"uplink", forwarders[1].get_counters()}}
            << '\n';
}

}  // namespace
}  // namespace rankcast::testbed

int main(int argc, char** argv) {
  rankcast::testbed::LinkArguments arguments;
  CLI::App app("Joins two network namespaces by an emulated link.");
  app.add_option("SERVER_NAMESPACE", arguments.server_namespace)->required();
  app.add_option("CLIENT_NAMESPACE", arguments.client_namespace)->required();
  app.add_option("DEVICE", arguments.device_name)->required();
  app.add_option("--rate-mbps", arguments.rate_mbps)->required()->check(CLI::PositiveNumber);
  app.add_option("--rtt-ms", arguments.rtt_ms)->required()->check(CLI::PositiveNumber);
  app.add_option("--buffer-ms", arguments.buffer_ms)->required()->check(CLI::PositiveNumber);
  app.add_option("--loss-rate", arguments.loss_rate)->check(CLI::Range(0.0, 1.0));
  app.add_option("--mean-burst-packets", arguments.mean_burst_packets)->check(CLI::PositiveNumber);
  app.add_option("--queue", arguments.queue_name)->check(CLI::IsMember({"fifo", "codel", "pie"}));
  app.add_option("--udp", arguments.udp)->check(CLI::IsMember({"allowed", "blocked"}));
  app.add_option("--jitter-ms", arguments.jitter_ms)->check(CLI::NonNegativeNumber);
  app.add_option("--policer-mbps", arguments.policer_mbps, "Of the downlink; 0 is none")
      ->check(CLI::NonNegativeNumber);
  app.add_option("--rate-multipliers", arguments.rate_multipliers, "Of the downlink, in a cycle")
      ->delimiter(',')
      ->check(CLI::PositiveNumber);
  app.add_option("--rate-interval-ms", arguments.rate_interval_ms)->check(CLI::PositiveNumber);
  app.add_option("--seed", arguments.seed);
  CLI11_PARSE(app, argc, argv);
  try {
    run_link(arguments);
  } catch (const std::system_error& error) {
    std::cerr << "error: " << error.what() << '\n';
    return 1;
  }
}
