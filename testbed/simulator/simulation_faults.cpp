// The effect of each fault action on a Simulation.
#include "testbed/simulator/origin_disks.hpp"
#include "testbed/simulator/simulation.hpp"

namespace rankcast::testbed {

void Simulation::schedule_faults(const std::vector<FaultEvent>& events) {
  for (const FaultEvent& event : events) {
    get_network().schedule_action(context_.time_zero + event.time, [this, event] { apply_fault(event); });
  }
}

void Simulation::apply_fault(const FaultEvent& event) {
  const Scenario& scenario = *context_.scenario;
  const Fault& fault = scenario.faults[event.fault_index];
  fault_state_.apply_event(event);
  for (const size_t host_index : fault.host_indices) {
    if (host_index < daemons_.size() || !has_ended_) apply_host_fault(fault, host_index, !event.is_revert);
  }
  context_.links.apply_fault(fault, !event.is_revert);
  for (const auto& [hop_index, factor] :
       fault_state_.list_hop_rate_factors(fault, get_network().get_hop_plan()))
    get_network().set_hop_rate_factor(hop_index, factor);
  for (SimulatedPublisher& publisher : publishers_) publisher.apply_partition(fault, !event.is_revert);
  // This action runs after the other events of the same instant.
  get_network().schedule_action(get_network().get_time(), [this] { start_recoveries(); });
}

void Simulation::start_recoveries() {
  const Scenario& scenario = *context_.scenario;
  for (const size_t link_index : fault_state_.take_restored_links()) {
    get_client(scenario.links[link_index].downstream_host_index)
        .start_recovery(get_interface_index(scenario, link_index));
  }
}

void Simulation::apply_host_fault(const Fault& fault, size_t host_index, bool is_active) {
  using enum FaultAction;
  SimulatedProcess& process = get_process(host_index);
  const HostState& state = fault_state_.get_host_state(host_index);
  Random random(fault.seed + host_index);
  switch (fault.action) {
    case kCrash:
    case kPowerLoss:
      state.is_crashed ? process.crash_process() : process.restart_process();
      if (is_active && fault.action == kPowerLoss && process.get_disk() != nullptr) {
        process.get_disk()->cut_power(context_.options.has_torn_writes ? std::optional(random())
                                                                       : std::nullopt);
      }
      break;
    case kStart:
      process.restart_process();
      break;
    case kPause:
      state.is_paused ? process.pause_process() : process.resume_process();
      break;
    case kCancel:
      get_client(host_index).cancel_fetch();
      break;
    case kCorruptPayload:
      get_daemon(host_index).set_corruption(state.corruption_probability, random());
      break;
    case kStepClock:
      get_daemon(host_index).set_clock_step(state.clock_step);
      break;
    case kCorruptStorage:
      corrupt_storage(context_, fault, random, *process.get_disk());
      break;
    default:
      break;
  }
}

}  // namespace rankcast::testbed
