// rankcast-testbed link
#include <csignal>

#include "apps/rankcast-testbed/commands.hpp"
#include "cli/decimal_option.hpp"
#include "cli/output.hpp"
#include "runtime/address_resolution.hpp"
#include "testbed/emulator/link_relay.hpp"
#include "testbed/emulator/port.hpp"

namespace rankcast::testbed {
namespace {

struct LinkArguments {
  std::string listen_address = "127.0.0.1:0";
  std::string server_address;
  double downlink_mbps = kUnlimitedRate;
  double uplink_mbps = kUnlimitedRate;
  double rtt_ms = 0;
  double jitter_ms = 0;
  double loss_rate = 0;
  double mean_burst_packets = 1;
  double buffer_ms = 50;
  std::string queue_name = "fifo";
  bool has_ecn = false;
  size_t mtu_bytes = 1500;
  uint64_t seed = 1;
};

DirectionParameters make_direction(const LinkArguments& arguments, double rate_mbps) {
  return {.rate_bps = rate_mbps * 1e6,
          .delay = from_seconds(arguments.rtt_ms / 2000),
          .jitter = from_seconds(arguments.jitter_ms / 1000),
          .loss_model = arguments.mean_burst_packets > 1 ? LossModel::kGilbert : LossModel::kBernoulli,
          .loss_rate = arguments.loss_rate,
          .mean_burst_packets = arguments.mean_burst_packets,
          .buffer = from_seconds(arguments.buffer_ms / 1000),
          .queue = static_cast<QueueKind>(std::ranges::find(kQueueNames, arguments.queue_name) -
                                          kQueueNames.begin()),
          .has_ecn = arguments.has_ecn,
          .mtu_bytes = arguments.mtu_bytes};
}

Result<int> run_link(const LinkArguments& arguments) {
  if (arguments.has_ecn && arguments.queue_name == "fifo")
    return make_error(ErrorCode::kInvalidArgument, "--ecn requires --queue codel, pie or fq_codel");
  const Result<SocketAddress> listen_address = resolve_address(arguments.listen_address);
  RANKCAST_RETURN_IF_ERROR(listen_address);
  const Result<SocketAddress> server_address = resolve_address(arguments.server_address);
  RANKCAST_RETURN_IF_ERROR(server_address);
  Reactor reactor;
  LinkRelay relay(reactor, {.listen_address = *listen_address,
                            .server_address = *server_address,
                            .parameters = {make_direction(arguments, arguments.downlink_mbps),
                                           make_direction(arguments, arguments.uplink_mbps)},
                            .seed = arguments.seed});
  std::signal(SIGTERM, [](int /*signal_number*/) { std::_Exit(0); });
  print_line(fmt::format("listening on {}", relay.get_listen_address().to_string()));
  reactor.run_loop({});
  return 0;
}

}  // namespace

void add_link_command(CLI::App& app, int& exit_code) {
  const auto arguments = std::make_shared<LinkArguments>();
  CLI::App& command = *app.add_subcommand("link", "Relay UDP to one address over an emulated link");
  command.add_option("--to", arguments->server_address, "The router or origin behind the link")
      ->required()
      ->type_name("ADDRESS");
  command.option_defaults()->always_capture_default();
  command.add_option("--listen", arguments->listen_address, "The address that clients send to")
      ->type_name("ADDRESS");
  const auto add_number = [&](const char* name, double& value, double min_value, double max_value,
                              const char* description) {
    command.add_option(name, value, description)->check(CLI::Range(min_value, max_value).description(""));
  };
  add_number("--downlink-mbps", arguments->downlink_mbps, 0.001, kUnlimitedRate, "Rate towards the clients");
  add_number("--uplink-mbps", arguments->uplink_mbps, 0.001, kUnlimitedRate, "Rate from the clients");
  add_number("--rtt-ms", arguments->rtt_ms, 0, 60'000, "Unloaded round-trip time");
  add_number("--jitter-ms", arguments->jitter_ms, 0, 60'000, "Uniform extra one-way delay");
  add_number("--loss-rate", arguments->loss_rate, 0, 1, "Mean loss in each direction, from 0 to 1");
  add_number("--mean-burst-packets", arguments->mean_burst_packets, 1, 1e6,
             "Above 1, losses come in bursts of this mean length");
  add_number("--buffer-ms", arguments->buffer_ms, 0, 60'000, "Hard limit of the queue");
  command.add_option("--queue", arguments->queue_name, "The queue discipline")
      ->check(CLI::IsMember(std::vector<std::string>(kQueueNames.begin(), kQueueNames.end())));
  command.add_flag("--ecn", arguments->has_ecn,
                   "Mark ECN-capable packets where the discipline would drop them");
  command.add_option("--mtu-bytes", arguments->mtu_bytes, "Larger IP packets are dropped")
      ->transform(make_decimal_transform())
      ->check(CLI::Range(size_t{1}, kMaxLinkDatagramBytes));
  command.add_option("--seed", arguments->seed, "For loss and jitter")->transform(make_decimal_transform());
  command.callback([arguments, &exit_code] { exit_code = convert_to_exit_code(run_link(*arguments)); });
}

}  // namespace rankcast::testbed
