#include "testbed/emulator/emulator.hpp"

#include <sched.h>

#include <latch>

#include "coding/coding_buffer.hpp"
#include "io/system.hpp"
#include "testbed/emulator/memory_reserve.hpp"

namespace rankcast::testbed {

Emulator::Emulator(EmulatorOptions options)
    : options_(std::move(options)),
      link_addresses_(options_.scenario->hosts.size()),
      publisher_addresses_(options_.scenario->objects.size()) {
  const Scenario& scenario = *options_.scenario;
  retain_heap_memory();
  options_.hop_positions = options_.hop_plan.compute_positions();
  for (size_t index = 0; index < scenario.hosts.size() - scenario.count_hosts(HostRole::kClient); ++index)
    options_.gateway_host_indices[get_gateway_address(options_.get_node_address(index))] = index;
  for (size_t index = 0; index < options_.thread_count; ++index)
    workers_.emplace_back(options_, index, workers_);
  for (size_t index = 0; index < scenario.hosts.size(); ++index) add_host(index);
  for (size_t index = 0; index < scenario.objects.size(); ++index) {
    const ContentGroup& content = scenario.contents[scenario.objects[index].content_index];
    if (!content.timed_publish || !is_local_host(content.origin_host_indices.front())) continue;
    for (const size_t origin_index : content.origin_host_indices) {
      publisher_addresses_[index].push_back(
          workers_[(index + origin_index) % workers_.size()].add_publisher_link(origin_index));
    }
  }
  try {
    for (Worker& worker : workers_)
      threads_.push_back(std::async(std::launch::async, &Reactor::run_loop, &worker.get_reactor(),
                                    stop_source_.get_token()));
    reserve_memory();
    if (options_.has_realtime_priority) raise_thread_priorities();
  } catch (const std::exception&) {
    stop_source_.request_stop();  // The destructor of `threads_` waits for them.
    throw;
  }
}

void Emulator::reserve_memory() {
  const MemoryEstimate estimate = estimate_client_memory(options_);
  const auto latch = std::make_shared<std::latch>(std::ssize(workers_));
  post_to_workers([latch, size_bytes = estimate.heap_bytes / workers_.size()](Worker&, TimePoint) {
    reserve_thread_heap(size_bytes);
    latch->count_down();
  });
  reserve_coding_buffers(estimate.pool_bytes);
  latch->wait();
}

void Emulator::raise_thread_priorities() {
  post_to_workers([](Worker& /*worker*/, TimePoint /*now*/) {
    const sched_param parameters{.sched_priority = 1};
    throw_if_failed(::sched_setscheduler(0, SCHED_FIFO, &parameters), "--realtime: sched_setscheduler");
  });
}

void Emulator::set_backbone_rate_factor(double rate_factor) {
  post_to_workers([=](Worker& worker, TimePoint now) { worker.set_backbone_rate_factor(now, rate_factor); });
}

void Emulator::start_measurement(TimePoint time_zero) {
  post_to_workers([time_zero](Worker& worker, TimePoint /*now*/) { worker.start_measurement(time_zero); });
}

void Emulator::stop_measurement() { post_to_workers(&Worker::stop_measurement); }

void Emulator::apply_event(const FaultEvent& event, const FaultState& faults,
                           std::vector<size_t> restored_link_indices) {
  const auto rate_factors =
      faults.list_hop_rate_factors(options_.scenario->faults[event.fault_index], options_.hop_plan);
  post_to_workers(
      [event, rate_factors, link_indices = std::move(restored_link_indices)](Worker& worker, TimePoint now) {
        for (const auto& [hop_index, factor] : rate_factors)
          worker.set_hop_rate_factor(now, hop_index, factor);
        worker.apply_event(now, event, link_indices);
      });
}

void Emulator::finish_process_fetch(size_t host_index, TimePoint end_time, Outcome outcome,
                                    const std::string& error_message, const FetchCounters& counters) {
  Worker& worker = get_link_worker(options_.scenario->hosts[host_index].link_indices.front());
  worker.get_reactor().post_task([=, &worker](TimePoint /*now*/) {
    worker.finish_process_fetch(host_index, end_time, outcome, error_message, counters);
  });
}

bool Emulator::finish_shard() {
  std::optional<ShardCompletion>& completion = workers_.front().get_completion();
  if (!completion) return true;
  if (!std::exchange(is_shard_finished_, true))
    workers_.front().get_reactor().post_task(std::bind_front(&ShardCompletion::finish_shard, &*completion));
  return completion->is_run_finished();
}

size_t Emulator::get_finished_count() const {
  size_t count = 0;
  for (const Worker& worker : workers_) count += worker.get_progress().finished_count;
  return count;
}

uint64_t Emulator::get_received_bytes() const {
  uint64_t byte_count = 0;
  for (const Worker& worker : workers_) byte_count += worker.get_progress().received_bytes;
  return byte_count;
}

size_t Emulator::get_failed_count() const {
  size_t count = 0;
  for (const Worker& worker : workers_) count += worker.get_progress().failed_count;
  return count;
}

EmulatorRecord Emulator::sum_recent_counters() const {
  std::vector<EmulatorRecord> records;
  for (const Worker& worker : workers_) {
    const std::scoped_lock lock(worker.get_progress().mutex);
    records.push_back(worker.get_progress().counters);
  }
  return sum_emulators(records);
}

void Emulator::check_threads() {
  for (std::future<void>& thread : threads_) {
    if (thread.wait_for(0s) == std::future_status::ready) thread.get();
  }
}

RunRecord Emulator::finish_record() {
  stop_source_.request_stop();
  for (std::future<void>& thread : threads_) thread.get();
  threads_.clear();
  RunRecord record;
  for (Worker& worker : workers_) merge_record(record, worker.take_record());
  record.emulators = {sum_emulators(record.emulators)};
  record.emulators.front().shard_index = options_.tunnel.shard_index;
  std::ranges::sort(record.clients, {}, &ClientRecord::client_index);
  return record;
}

void Emulator::post_to_workers(const std::function<void(Worker&, TimePoint)>& task) {
  for (Worker& worker : workers_) worker.get_reactor().post_task(std::bind_front(task, std::ref(worker)));
}

void Emulator::add_gateway(size_t host_index) {
  const Scenario& scenario = *options_.scenario;
  const auto has_local_end = [&](size_t link_index) {
    const ScenarioLink& link = scenario.links[link_index];
    return scenario.hosts[link.downstream_host_index].role != HostRole::kClient &&
           (is_local_host(link.downstream_host_index) || is_local_host(link.upstream_host_index));
  };
  // A neighbor validates the public address, so the neighbor's shard needs a gateway too.
  if (!is_local_host(host_index) &&
      std::ranges::none_of(scenario.hosts[host_index].link_indices, has_local_end))
    return;
  Worker& worker = workers_[host_index % workers_.size()];
  Port& router_port = worker.add_gateway_port(host_index);
  Result<UdpSocket> socket =
      UdpSocket::open({.local_address = get_gateway_address(options_.get_node_address(host_index))});
  // Shards on one machine share the gateway of the first one that binds its address.
  if (!socket && options_.tunnel.shard_addresses.size() > 1) return;
  if (!socket) throw std::runtime_error(socket.error().message);
  gateways_.try_emplace(host_index, worker.get_reactor(), std::move(*socket), router_port);
}

void Emulator::add_host(size_t host_index) {
  if (options_.scenario->hosts[host_index].service_area_index) add_gateway(host_index);
  if (!is_local_host(host_index)) return;
  const ScenarioHost& host = options_.scenario->hosts[host_index];
  const bool is_process = host.role != HostRole::kClient || host.fetch.output == OutputKind::kFile;
  for (const size_t link_index : options_.scenario->list_host_links(host_index)) {
    if (!is_process || options_.scenario->links[link_index].downstream_host_index != host_index) break;
    SocketAddress address = get_link_worker(link_index).add_process_link(link_index);
    if (const ScenarioLink& link = options_.scenario->links[link_index]; link.service_area_index) {
      gateways_.at(link.upstream_host_index)
          .add_client(get_interface_source_address(link.primary_link_index.value_or(link_index)), address);
      address = get_gateway_address(options_.get_node_address(link.upstream_host_index));
    }
    link_addresses_[host_index].push_back(address);
  }
  if (host.role == HostRole::kClient) get_link_worker(host.link_indices.front()).add_client(host_index);
}

}  // namespace rankcast::testbed
