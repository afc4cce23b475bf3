// A network between the new TUN interfaces server0 and client0. A packet passes the stages of its host's
// route. The host index is the last byte of the client's IPv4 address. Commands, one per line on stdin:
//   stage NAME KEY=VALUE...           Creates or changes a stage. Stage::parameters lists the keys.
//   route HOST down|up STAGE...       Sets the stages of one direction.
//   probe HOST                        Adds a downlink flow of 100 packets/s of 200 bytes, and measures its
//   delay. counters                          Prints the counters as one line of JSON, and resets them.
#include <fcntl.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <netinet/in.h>
#include <poll.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <cmath>
#include <cstdio>
#include <cstring>
#include <deque>
#include <map>
#include <queue>
#include <sstream>
#include <string>
#include <vector>

namespace {

constexpr double kMaxLagS = 0.002, kMinSleepS = 50e-6, kProbeIntervalS = 0.01;

struct Stage;
struct Packet {
  std::string bytes;
  const std::vector<Stage*>* route;
  size_t stage_index = 0;
  int host = 0, output = -1;  // A probe has no output descriptor.
  double enqueue_time_s = 0, queue_delay_s = 0;
};

struct Stage {
  double mbps = 1e5, buffer_ms = 50, delay_ms = 0, loss_rate = 0;
  double access_ms = 0;                       // The mean of an exponential wait before each aggregate.
  double aggregate_ms = 0;                    // The longest aggregate. Its packets arrive together.
  double slot_ms = 0;                         // An aggregate starts only at a multiple of this.
  double pause_ms = 0, pause_period_ms = 1;   // The stage sends nothing for pause_ms of each period.
  double retry_rate = 0, retry_ms = 0;        // A link-layer retry delays an aggregate and all later ones.
  double drift_ppm = 0;                       // The growth of delay_ms, which models a clock rate error.
  double policer_mbps = 0, policer_kb = 100;  // A token bucket before the queue.
  double blocks_udp = 0;
  std::map<std::string, double*> parameters{{"mbps", &mbps},
                                            {"buffer_ms", &buffer_ms},
                                            {"delay_ms", &delay_ms},
                                            {"loss_rate", &loss_rate},
                                            {"access_ms", &access_ms},
                                            {"aggregate_ms", &aggregate_ms},
                                            {"slot_ms", &slot_ms},
                                            {"pause_ms", &pause_ms},
                                            {"pause_period_ms", &pause_period_ms},
                                            {"retry_rate", &retry_rate},
                                            {"retry_ms", &retry_ms},
                                            {"drift_ppm", &drift_ppm},
                                            {"policer_mbps", &policer_mbps},
                                            {"policer_kb", &policer_kb},
                                            {"blocks_udp", &blocks_udp}};

  std::deque<Packet*> queue;
  bool is_busy = false;
  double queue_bytes = 0, token_bytes = 0, token_time_s = 0, last_exit_time_s = 0, change_time_s = 0;
  double packet_count = 0, drop_count = 0, sent_bytes = 0, delay_sum_s = 0;
};

struct Host {
  std::vector<Stage*> down, up;
  double udp_bytes = 0, tcp_bytes = 0, probe_count = 0;
  std::vector<double> probe_delays_s;
};

enum class EventKind { kArrival, kAccess, kTransmission, kProbe };
struct Event {
  double time_s;
  uint64_t sequence_number;
  EventKind kind;
  Stage* stage;
  Packet* packet;
  bool operator<(const Event& other) const {
    return std::tie(time_s, sequence_number) > std::tie(other.time_s, other.sequence_number);
  }
};

std::map<std::string, Stage> stages;
Host hosts[256];
std::priority_queue<Event> events;
double delivered_count = 0, late_count = 0, reset_time_s = 0;

double get_time_s() {
  return std::chrono::duration<double>(std::chrono::steady_clock::now().time_since_epoch()).count();
}

void schedule_event(double time_s, EventKind kind, Stage* stage, Packet* packet) {
  static uint64_t sequence_number = 0;
  events.push({time_s, sequence_number++, kind, stage, packet});
}

void transmit_aggregate(Stage& stage, double now_s) {
  const double bytes_per_s = stage.mbps * 1e6 / 8;
  std::vector<Packet*> packets;
  double duration_s = 0;
  do {
    packets.push_back(stage.queue.front());
    stage.queue.pop_front();
    stage.queue_bytes -= packets.back()->bytes.size();
    duration_s += packets.back()->bytes.size() / bytes_per_s;
  } while (!stage.queue.empty() &&
           duration_s + stage.queue.front()->bytes.size() / bytes_per_s <= stage.aggregate_ms / 1e3);
  const double retry_s = drand48() < stage.retry_rate ? stage.retry_ms / 1e3 : 0;
  const double delay_s = stage.delay_ms / 1e3 + stage.drift_ppm * 1e-6 * (now_s - stage.change_time_s);
  stage.last_exit_time_s = std::max(stage.last_exit_time_s, now_s + duration_s + retry_s + delay_s);
  for (Packet* packet : packets) {
    stage.sent_bytes += packet->bytes.size();
    stage.delay_sum_s += now_s - packet->enqueue_time_s;
    packet->queue_delay_s += now_s - packet->enqueue_time_s;
    ++packet->stage_index;
    if (drand48() < stage.loss_rate) {
      delete packet;
    } else {
      schedule_event(stage.last_exit_time_s, EventKind::kArrival, nullptr, packet);
    }
  }
  schedule_event(now_s + duration_s, EventKind::kTransmission, &stage, nullptr);
}

void start_access(Stage& stage, double now_s) {
  stage.is_busy = !stage.queue.empty();
  if (!stage.is_busy) return;
  double time_s = now_s - (stage.access_ms > 0 ? stage.access_ms / 1e3 * std::log(1 - drand48()) : 0);
  if (stage.slot_ms > 0) time_s = std::ceil(time_s * 1e3 / stage.slot_ms) * stage.slot_ms / 1e3;
  if (stage.pause_ms > 0)
    time_s += std::max(0.0, stage.pause_ms - std::fmod(time_s * 1e3, stage.pause_period_ms)) / 1e3;
  if (time_s <= now_s) return transmit_aggregate(stage, now_s);
  schedule_event(time_s, EventKind::kAccess, &stage, nullptr);
}

void deliver_packet(Packet* packet, double time_s, double now_s) {
  Host& host = hosts[packet->host];
  if (packet->output < 0) {
    host.probe_delays_s.push_back(packet->queue_delay_s);
  } else if (write(packet->output, packet->bytes.data(), packet->bytes.size()) > 0) {
    ++delivered_count;
    late_count += now_s - time_s > kMaxLagS;
    if (packet->route == &host.down)
      (packet->bytes[9] == IPPROTO_UDP ? host.udp_bytes : host.tcp_bytes) += packet->bytes.size();
  }
  delete packet;
}

void enqueue_packet(Packet* packet, double now_s) {
  Stage& stage = *(*packet->route)[packet->stage_index];
  if (stage.blocks_udp && packet->bytes[9] == IPPROTO_UDP) return delete packet;
  ++stage.packet_count;
  bool is_dropped = stage.queue_bytes > std::max(3000.0, stage.mbps * stage.buffer_ms * 125);
  if (stage.policer_mbps > 0) {
    stage.token_bytes = std::min(stage.policer_kb * 1e3, stage.token_bytes + (now_s - stage.token_time_s) *
                                                                                 stage.policer_mbps * 125e3);
    stage.token_time_s = now_s;
    is_dropped |= stage.token_bytes < packet->bytes.size();
    if (!is_dropped) stage.token_bytes -= packet->bytes.size();
  }
  if (is_dropped) {
    ++stage.drop_count;
    return delete packet;
  }
  packet->enqueue_time_s = now_s;
  stage.queue_bytes += packet->bytes.size();
  stage.queue.push_back(packet);
  if (!stage.is_busy) start_access(stage, now_s);
}

void run_events(double now_s) {
  while (!events.empty() && events.top().time_s <= now_s) {
    const Event event = events.top();
    events.pop();
    if (event.kind == EventKind::kAccess) {
      transmit_aggregate(*event.stage, event.time_s);
    } else if (event.kind == EventKind::kTransmission) {
      start_access(*event.stage, event.time_s);
    } else if (event.kind == EventKind::kProbe) {
      ++hosts[event.packet->host].probe_count;
      enqueue_packet(new Packet(*event.packet), event.time_s);
      schedule_event(event.time_s + kProbeIntervalS, EventKind::kProbe, nullptr, event.packet);
    } else if (event.packet->stage_index == event.packet->route->size()) {
      deliver_packet(event.packet, event.time_s, now_s);
    } else {
      enqueue_packet(event.packet, event.time_s);
    }
  }
}

void read_packets(int input, int output, bool is_downlink) {
  char buffer[2048];
  for (int count = 0; count < 64; ++count) {
    const ssize_t size = read(input, buffer, sizeof buffer);
    if (size < 20) return;
    const int host = static_cast<uint8_t>(buffer[is_downlink ? 19 : 15]);
    const auto& route = is_downlink ? hosts[host].down : hosts[host].up;
    if (buffer[0] >> 4 != 4 || route.empty()) continue;
    schedule_event(get_time_s(), EventKind::kArrival, nullptr,
                   new Packet{std::string(buffer, size), &route, 0, host, output});
  }
}

void print_counters() {
  const double now_s = get_time_s(), elapsed_s = now_s - reset_time_s;
  std::printf("{\"late_ratio\": %f, \"stages\": {", late_count / std::max(delivered_count, 1.0));
  const char* separator = "";
  for (auto& [name, stage] : stages) {
    std::printf("%s\"%s\": {\"mbps\": %f, \"drop_ratio\": %f, \"mean_delay_ms\": %f}", separator,
                name.c_str(), stage.sent_bytes * 8e-6 / elapsed_s,
                stage.drop_count / std::max(stage.packet_count, 1.0),
                stage.delay_sum_s * 1e3 / std::max(stage.packet_count - stage.drop_count, 1.0));
    stage.packet_count = stage.drop_count = stage.sent_bytes = stage.delay_sum_s = 0;
    separator = ", ";
  }
  std::printf("}, \"hosts\": {");
  separator = "";
  for (Host& host : hosts) {
    if (host.down.empty()) continue;
    auto& delays_s = host.probe_delays_s;
    std::ranges::sort(delays_s);
    const auto get_quantile_ms = [&](double q) {
      return delays_s.empty() ? 0 : delays_s[q * (delays_s.size() - 1)] * 1e3;
    };
    std::printf(
        "%s\"%td\": {\"udp_mbps\": %f, \"tcp_mbps\": %f, \"probe_ms\": [%.1f, %.1f, %.1f, %.1f], "
        "\"probe_loss\": %f}",
        separator, &host - hosts, host.udp_bytes * 8e-6 / elapsed_s, host.tcp_bytes * 8e-6 / elapsed_s,
        get_quantile_ms(0.5), get_quantile_ms(0.95), get_quantile_ms(0.99), get_quantile_ms(1),
        std::max(0.0, host.probe_count - delays_s.size()) / std::max(host.probe_count, 1.0));
    host.udp_bytes = host.tcp_bytes = host.probe_count = 0;
    delays_s.clear();
    separator = ", ";
  }
  std::printf("}}");
  delivered_count = late_count = 0;
  reset_time_s = now_s;
}

void run_command(const std::string& line) {
  std::istringstream words(line);
  std::string verb, subject, word;
  words >> verb >> subject;
  if (verb == "stage") {
    Stage& stage = stages[subject];
    stage.change_time_s = get_time_s();
    while (words >> word)
      *stage.parameters.at(word.substr(0, word.find('='))) = std::stod(word.substr(word.find('=') + 1));
  } else if (verb == "route") {
    words >> word;
    auto& route = word == "down" ? hosts[std::stoi(subject)].down : hosts[std::stoi(subject)].up;
    while (words >> word) route.push_back(&stages.at(word));
  } else if (verb == "probe") {
    const int host = std::stoi(subject);
    schedule_event(get_time_s(), EventKind::kProbe, nullptr,
                   new Packet{std::string(200, 0), &hosts[host].down, 0, host});
  } else {
    print_counters();
  }
  std::puts("");
  std::fflush(stdout);
}

int open_tun(const char* name) {
  const int descriptor = open("/dev/net/tun", O_RDWR | O_NONBLOCK);
  ifreq request{};
  request.ifr_flags = IFF_TUN | IFF_NO_PI;
  std::strncpy(request.ifr_name, name, IFNAMSIZ - 1);
  if (descriptor < 0 || ioctl(descriptor, TUNSETIFF, &request) != 0) {
    std::fprintf(stderr, "cannot create the TUN interface %s: %m\n", name);
    std::exit(2);
  }
  return descriptor;
}

}  // namespace

int main() {
  const int server = open_tun("server0"), client = open_tun("client0");
  const sched_param priority{.sched_priority = 1};
  sched_setscheduler(0, SCHED_FIFO, &priority);  // On failure, late_ratio shows whether the timing is valid.
  srand48(std::chrono::steady_clock::now().time_since_epoch().count());
  std::puts("ready");
  std::fflush(stdout);
  while (true) {
    run_events(get_time_s());
    const double sleep_s =
        events.empty() ? 0.1 : std::clamp(events.top().time_s - get_time_s(), kMinSleepS, 0.1);
    const timespec timeout{0, static_cast<long>(sleep_s * 1e9)};
    pollfd descriptors[] = {{server, POLLIN, 0}, {client, POLLIN, 0}, {0, POLLIN, 0}};
    ppoll(descriptors, 3, &timeout, nullptr);
    if (descriptors[0].revents) read_packets(server, client, true);
    if (descriptors[1].revents) read_packets(client, server, false);
    if (descriptors[2].revents) {
      char line[4096];  // The caller waits for each reply, so one read returns one line.
      const ssize_t size = read(0, line, sizeof line);
      if (size <= 0) return 0;
      run_command(std::string(line, size));
    }
  }
}
