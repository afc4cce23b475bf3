#include "testbed/checker/observation.hpp"

#include "testbed/checker/random_scenarios.hpp"
#include "testbed/simulator/origin_disks.hpp"
#include "testbed/simulator/simulation.hpp"

namespace rankcast::testbed {
namespace {

/// Keeps a sample of all packets, and sends them again much later, across restarts too.
class PacketReplayer {
 public:
  PacketReplayer(Network& network, uint64_t seed) : network_(&network), random_(seed) {
    network.set_packet_filter([this](const SentPacket& packet) {
      if (random_.sample_below(is_data_packet(packet.datagram) ? 200 : 10) == 0) packets_.push_back(packet);
      return true;
    });
  }

  void replay_packets() {
    for (size_t count = std::min<size_t>(packets_.size(), 20); count > 0; --count) {
      const SentPacket& packet = packets_[random_.sample_below(packets_.size())];
      network_->inject_datagram(packet.link, packet.direction, packet.datagram);
    }
  }

 private:
  Network* network_;
  Random random_;
  std::vector<SentPacket> packets_;
};

void collect_quarantines(Simulation& simulation, Observation& observation) {
  for (size_t observer_index = 0; observer_index < observation.scenario.hosts.size(); ++observer_index) {
    for (const std::string& address : simulation.get_process(observer_index).list_quarantined_addresses()) {
      for (size_t index = 0; index < observation.scenario.hosts.size(); ++index) {
        if (simulation.get_network().get_address(to_host_id(index)).to_string() == address) {
          observation.quarantines.insert({observer_index, index});
        }
      }
    }
  }
}

/// Returns the origins whose disks do not have the bytes of the object.
std::vector<size_t> list_origins_without_object(Simulation& simulation, const Scenario& scenario,
                                                const ContentObject& object) {
  const std::filesystem::path path = compute_payload_path(object);
  std::vector<size_t> host_indices = scenario.contents[object.content_index].origin_host_indices;
  std::erase_if(host_indices, [&](size_t index) {
    const Result<Bytes> bytes = simulation.get_daemon(index).get_disk()->read_file(path);
    return bytes && bytes->size() == object.size_bytes && matches_object_bytes(object, 0, *bytes);
  });
  return host_indices;
}

void collect_missing_copies(Simulation& simulation, Observation& observation, double time_s) {
  const Scenario& scenario = observation.scenario;
  for (size_t index = 0; index < scenario.hosts.size(); ++index) {
    const FetchPlan& plan = scenario.hosts[index].fetch;
    const double arrival_s = to_seconds(plan.arrival_time);
    if (arrival_s <= kFaultsEndS || time_s < arrival_s || observation.origins_without_copy.contains(index))
      continue;
    const ContentObject& object = scenario.objects[plan.object_index];
    if (scenario.contents[object.content_index].timed_publish)
      observation.origins_without_copy[index] = list_origins_without_object(simulation, scenario, object);
  }
}

size_t count_durable_copies(Simulation& simulation, const Scenario& scenario, const ContentObject& object) {
  const std::vector<size_t>& host_indices = scenario.contents[object.content_index].origin_host_indices;
  for (const size_t index : host_indices) simulation.get_daemon(index).get_disk()->cut_power();
  return host_indices.size() - list_origins_without_object(simulation, scenario, object).size();
}

void run_simulation(Observation& observation, SimulationOptions options) {
  const Scenario& scenario = observation.scenario;
  Random random(scenario.seed);
  std::optional<Simulation> simulation;
  std::optional<PacketReplayer> replayer;
  options.has_torn_writes = random.sample_below(2) == 0;
  options.disk_latency = 20us * (1U << random.sample_below(9));
  options.handle_progress = [&](const RunProgress& progress) {
    collect_missing_copies(*simulation, observation, progress.time_s);
    collect_quarantines(*simulation, observation);
    if (replayer) replayer->replay_packets();
  };
  simulation.emplace(scenario, std::move(options));
  if (random.sample_below(2) == 0) replayer.emplace(simulation->get_network(), random());
  RANKCAST_ASSERT(simulation->run_setup());
  observation.record = simulation->run_to_end();

  observation.busy_loop_count = simulation->get_network().get_busy_loop_count();
  for (const NodeRecord& node : observation.record.nodes) {
    observation.final_metrics.push_back(simulation->get_daemon(node.node_index).get_metrics());
  }
  for (const ContentObject& object : scenario.objects) {
    observation.durable_copy_counts.push_back(count_durable_copies(*simulation, scenario, object));
  }
}

}  // namespace

bool has_replication_backlog(const MetricList& metrics) {
  return sum_metric(metrics, "rankcast_origin_replication_backlog") > 0;
}

Observation observe_fault_scenario(Scenario scenario, SimulationOptions options) {
  Observation observation;
  observation.scenario = std::move(scenario);
  run_simulation(observation, std::move(options));
  return observation;
}

}  // namespace rankcast::testbed
