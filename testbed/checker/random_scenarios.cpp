#include "testbed/checker/random_scenarios.hpp"

#include "testbed/checker/scenario_writer.hpp"

namespace rankcast::testbed {
namespace {

void write_header(ScenarioWriter& writer, std::string_view name, uint64_t seed) {
  writer.write_line("schema_version = 1\nname = '{}'\nseed = {}", name, static_cast<int64_t>(seed));
  writer.write_line("\n[run]\ntimeout_s = 120\nunavailable_timeout_s = 12");
}

/// Writes the keys of a link class, except for `loss_rate`.
void write_link_class(ScenarioWriter& writer, std::string_view name, std::string_view rate_mbps,
                      std::string_view rtt_ms) {
  writer.write_line("\n[link_classes.{0}]\ndownlink_mbps = {1}\nuplink_mbps = {1}\nrtt_ms = {2}", name,
                    rate_mbps, rtt_ms);
  writer.write_line("buffer_ms = [10, 200]\nmtu_bytes = 1280\nnat = {}",
                    name == "access" || name == "shared");
  if (writer.sample_event(0.5)) writer.write_line("loss_model = 'gilbert'\nmean_burst_packets = [2, 8]");
  if (writer.sample_event(0.3)) writer.write_line("jitter_ms = [0.1, 5]");
}

class FaultScenarioGenerator {
 public:
  FaultScenarioGenerator(uint64_t seed, NetworkKind kind) : writer_(seed, kind) {
    write_header(writer_, "faults", seed);
    write_impaired_link_class("backbone", "[20, 400]", "[2, 60]");
    write_impaired_link_class("access", "[3, 30]", "[5, 120]");
    if (kind == NetworkKind::kShared) write_shared_link_classes();
    if (kind == NetworkKind::kDegraded) write_impaired_link_class("degraded", "[2, 15]", "[2, 60]");
    topology_ = writer_.write_topology();
    write_patch(kind == NetworkKind::kShared ? 8 : 4);
    if (kind == NetworkKind::kShared && writer_.sample_event(0.5)) write_rate_change();
    if (kind == NetworkKind::kDegraded) write_backbone_faults();
    for (size_t count = writer_.sample_integer(1, 6); count > 0; --count) write_node_outage();
    for (size_t count = writer_.sample_integer(0, 2); count > 0; --count) write_client_fault();
    if (writer_.sample_event(0.35)) write_payload_corruption();
    if (writer_.sample_event(0.05)) write_payload_corruption();
    if (writer_.sample_event(0.2)) write_isolated_client();
    if (writer_.sample_event(0.35)) {
      write_update();
    } else if (writer_.sample_event(0.3)) {
      write_storage_corruption();
    }
  }

  [[nodiscard]] const std::string& get_text() const { return writer_.get_text(); }

 private:
  void write_impaired_link_class(std::string_view name, std::string_view rate_mbps, std::string_view rtt_ms) {
    write_link_class(writer_, name, rate_mbps, rtt_ms);
    writer_.write_line("loss_rate = {}", writer_.sample_choice({"0", "[0.001, 0.1]", "[0.05, 0.1]"}));
    if (writer_.sample_event(0.3))
      writer_.write_line("reorder_rate = [0.001, 0.1]\nreorder_delay_ms = [1, 100]");
    for (const char* key : {"duplicate_rate", "corruption_rate", "truncation_rate"}) {
      if (writer_.sample_event(0.3)) writer_.write_line("{} = [0.001, 0.02]", key);
    }
  }

  void write_shared_link_classes() {
    for (const auto& [name, rate_mbps] : {std::pair("egress", "[10, 100]"), {"shared", "[8, 50]"}}) {
      write_link_class(writer_, name, rate_mbps, "[0.1, 20]");
      if (writer_.sample_event(0.4)) continue;
      writer_.write_line("queue = '{}'", writer_.sample_choice({"codel", "pie", "fq_codel"}));
      writer_.write_line("ecn = {}", writer_.sample_event(0.5));
    }
  }

  void write_content(std::string_view name) {
    writer_.write_line("\n[[content]]\nname = '{}'\nseed = {}", name, writer_.sample_integer(0, UINT32_MAX));
    if (writer_.sample_event(0.1)) {
      writer_.write_line("size_bytes = {}",
                         writer_.sample_choice({"0", "1", "1172", "8191", "8193", "262144", "262145"}));
    } else {
      writer_.write_line("size_bytes = {}", writer_.sample_integer(300'000, 6'000'000));
    }
  }

  void write_patch(size_t max_early_count) {
    write_content("patch");
    early_interface_count_ =
        writer_.write_client_group("early", writer_.sample_integer(1, max_early_count), "patch", topology_);
    writer_.write_line("arrival = {{ start_s = 0, end_s = 2 }}");
    writer_.write_client_group("late", 1, "patch", topology_);
    writer_.write_line("arrival = {{ start_s = {} }}", kFaultsEndS + 2);
  }

  std::string sample_origin() {
    return fmt::format("group = 'origin'\nindices = [{}]",
                       writer_.sample_integer(0, topology_.origin_count - 1));
  }
  std::string sample_router() {
    return fmt::format("group = 'router{}'", writer_.sample_integer(0, topology_.router_count - 1));
  }

  void write_fault(std::string_view target, std::string_view action, double start_s) {
    writer_.write_line("\n[[faults]]\n{}\naction = {}\nat_s = {:.4f}", target, action, start_s);
  }

  /// Writes one outage, or a series of them if the target flaps.
  void write_outages(std::string_view target, std::string_view action) {
    const bool is_flapping = writer_.sample_event(0.25);
    double start_s = writer_.sample_uniform(0, 3);
    const double duration_s = writer_.sample_log_uniform(0.02, is_flapping ? 1 : 3);
    for (size_t count = is_flapping ? 8 : 1; count > 0 && start_s + duration_s <= kFaultsEndS; --count) {
      write_fault(target, action, start_s);
      writer_.write_line("duration_s = {:.4f}", duration_s);
      start_s += duration_s + writer_.sample_log_uniform(0.02, 1);
    }
  }

  void write_node_outage() {
    const std::string target = writer_.sample_event(0.3) ? sample_origin() : sample_router();
    write_outages(target, writer_.sample_choice({"'crash'", "'power_loss'", "'pause'", "'partition'",
                                                 "'partition'\ndirection = 'outbound'",
                                                 "'partition'\ndirection = 'inbound'",
                                                 "'link_down'\ninterface_index = 0"}));
  }

  void write_rate_change() {
    const std::string target = sample_router();
    write_outages(target, fmt::format("'set_rate'\nrate_multiplier = {}",
                                      writer_.sample_choice({"0", "0.05", "0.3", "4"})));
  }

  void write_backbone_faults() {
    if (writer_.sample_event(0.5))
      write_outages(sample_router(), "'set_mtu'\ninterface_index = 0\nmtu_bytes = 1200");
    if (writer_.sample_event(0.5)) write_outages("group = 'origin'", "'partition'");
  }

  void write_client_fault() {
    const std::string_view target = "group = 'early'\nfraction = 0.5";
    const std::string interface = fmt::format("{}\ninterface_index = {}", target,
                                              writer_.sample_integer(0, early_interface_count_ - 1));
    if (writer_.sample_event(0.4)) {
      write_outages(target, writer_.sample_choice({"'crash'", "'power_loss'", "'pause'"}));
    } else if (writer_.sample_event(0.4)) {
      write_fault(interface, "'nat_rebind'", writer_.sample_uniform(0, 4));
    } else {
      write_outages(interface, writer_.sample_choice({"'link_down'", "'link_down'\ndirection = 'uplink'",
                                                      "'link_down'\ndirection = 'downlink'",
                                                      "'set_mtu'\nmtu_bytes = 1000"}));
    }
  }

  void write_payload_corruption() {
    const std::string target = sample_router();
    write_fault(target, "'corrupt_payload'", writer_.sample_uniform(0, 2));
    writer_.write_line("probability = {:.4f}", std::min(1.0, writer_.sample_log_uniform(1e-4, 3)));
    if (writer_.sample_event(0.3)) writer_.write_line("duration_s = {:.4f}", writer_.sample_uniform(0.1, 3));
  }

  void write_storage_corruption() {
    const std::string target = sample_origin();
    write_fault(target, "'corrupt_storage'", writer_.sample_uniform(0, 1));
    writer_.write_line("content = 'patch'\nbyte_count = {}", writer_.sample_integer(1, 50));
  }

  void write_isolated_client() {
    writer_.write_client_group("isolated", 1, "patch", topology_);
    writer_.write_line("expected_result = 'success_or_unavailable'");
    write_fault("group = 'isolated'", "'link_down'", writer_.sample_uniform(0, 2));
  }

  void write_update() {
    write_content("update");
    const bool has_one_origin = writer_.sample_event(0.15);
    if (has_one_origin) writer_.write_line("origin_indices = [0]\nexpected_publish_result = 'error'");
    const double publish_s = writer_.sample_uniform(0, 2);
    writer_.write_line("publish_at_s = {:.4f}\npublish_timeout_s = 8", publish_s);
    for (size_t count = writer_.sample_integer(0, 2); count > 0; --count) {
      const std::string target = sample_origin();
      write_fault(target, "'power_loss'", publish_s + writer_.sample_log_uniform(0.005, 0.2));
      writer_.write_line("duration_s = {:.4f}", writer_.sample_log_uniform(0.01, 2));
    }
    writer_.write_line(
        "\n[[faults]]\ngroup = 'origin'\naction = 'power_loss'\nafter_publish = 'update'\nduration_s = 0.2");
    write_fault(sample_origin(), "'power_loss'", kFaultsEndS + 1.5);

    writer_.write_client_group("waiting", 1, "update", topology_);
    writer_.write_line("arrival = {{ start_s = {:.4f}, end_s = {:.4f} }}", publish_s, publish_s + 0.5);
    writer_.write_client_group("updater", 1, "update", topology_);
    writer_.write_line("arrival = {{ start_s = {} }}", kFaultsEndS + 3);
  }

  ScenarioWriter writer_;
  RandomTopology topology_;
  size_t early_interface_count_ = 0;
};

}  // namespace

std::string generate_fault_scenario(uint64_t seed, NetworkKind kind) {
  if (kind != NetworkKind::kUdpBlocked) return FaultScenarioGenerator(seed, kind).get_text();
  std::string text = FaultScenarioGenerator(Random(~seed)(), NetworkKind::kShared).get_text();
  const std::string_view header = seed % 2 == 0 ? "[link_classes.access]\n" : "[link_classes.shared]\n";
  return text.insert(text.find(header) + header.size(), "udp = 'blocked'\n");
}

std::string generate_loss_scenario(uint64_t seed, PacketLoss loss) {
  ScenarioWriter writer(~seed);
  write_header(writer, "loss", seed);
  const std::string_view loss_rate = writer.sample_choice({"0.1", "[0.01, 0.1]"});
  write_link_class(writer, "backbone", "[50, 1000]", "[2, 40]");
  writer.write_line("loss_rate = {}", loss == PacketLoss::kNone ? "0" : loss_rate);
  write_link_class(writer, "access", "[5, 20]", "[5, 100]");
  writer.write_line("loss_rate = {}", loss == PacketLoss::kNone ? "0" : loss_rate);
  const RandomTopology topology = writer.write_topology();
  writer.write_line("\n[[content]]\nname = 'patch'\nsize_bytes = [8_000_000, 16_000_000]");
  writer.write_client_group("console", 1, "patch", topology);
  return writer.get_text();
}

}  // namespace rankcast::testbed
