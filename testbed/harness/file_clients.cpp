#include "testbed/harness/file_clients.hpp"

#include <sys/resource.h>

#include <nlohmann/json.hpp>

#include "io/posix_file_system.hpp"
#include "io/system.hpp"
#include "testbed/harness/node_processes.hpp"
#include "testbed/workload/client_paths.hpp"

namespace rankcast::testbed {
namespace {

constexpr Duration kInspectionInterval = 20ms;
constexpr int kLowestPriority = 19;

Outcome classify_exit(int exit_code, const HostState& state) {
  if (exit_code == 0) return Outcome::kSuccess;
  if (exit_code == static_cast<int>(ErrorCode::kUnavailable)) return Outcome::kUnavailable;
  const bool is_cancellation_code = exit_code == static_cast<int>(ErrorCode::kOther) || exit_code == -SIGINT;
  return state.is_cancelled && is_cancellation_code ? Outcome::kCancelled : Outcome::kError;
}

FetchCounters parse_fetch_counters(const nlohmann::json& report) {
  return {.verified_bytes = report.at("size_bytes"),
          .slices_received = report.at("slices_received"),
          .slices_non_innovative = report.at("slices_non_innovative")};
}

std::string format_via_option(const PathOptions& path) {
  std::string text;
  for (const NetworkPath& router : path.routers)
    text += fmt::format("{}{}", text.empty() ? "" : ",", router.remote.to_string());
  if (path.is_backup) text += ",backup";
  if (path.is_pinned) text += ",pinned";
  if (path.budget_bytes) text += fmt::format(",budget={}", *path.budget_bytes);
  return text;
}

}  // namespace

FileClients::FileClients(const RunContext& context, Emulator& emulator)
    : context_(&context), emulator_(&emulator) {
  const std::vector<ScenarioHost>& hosts = context.get_scenario().hosts;
  for (size_t index = 0; index < hosts.size(); ++index) {
    const bool has_file_output =
        hosts[index].role == HostRole::kClient && hosts[index].fetch.output == OutputKind::kFile;
    if (has_file_output && emulator.is_local_host(index)) add_client(index);
  }
}

void FileClients::poll_clients(Duration time) {
  const bool is_inspection_due = time >= next_inspection_time_;
  if (is_inspection_due) next_inspection_time_ = time + kInspectionInterval;
  for (auto& [host_index, client] : clients_) {
    if (client.is_finished || time < context_->get_scenario().hosts[host_index].fetch.arrival_time) continue;
    if (!std::exchange(client.has_arrived, true)) {
      apply_state(client);
    } else if (is_inspection_due) {
      client.process.sample_peak_rss();
      inspect_output(client);
    }
  }
}

HostProcess* FileClients::find_process(size_t host_index) {
  const auto client = clients_.find(host_index);
  return client == clients_.end() ? nullptr : &client->second.process;
}

void FileClients::apply_fault(size_t host_index, const Fault& fault, bool is_active) {
  const auto client = clients_.find(host_index);
  if (client == clients_.end()) return;
  client->second.state.apply_fault(fault, is_active);
  apply_state(client->second);
}

std::vector<std::string> FileClients::collect_exits() {
  std::vector<std::string> descriptions;
  for (auto& [host_index, client] : clients_) {
    const std::optional<int> exit_code = client.process.poll_exit_code();
    if (!exit_code) continue;
    finish_fetch(host_index, client, *exit_code);
    if (*exit_code >= 0 || classify_exit(*exit_code, client.state) == Outcome::kCancelled) continue;
    descriptions.push_back(fmt::format("{} {}", context_->get_scenario().get_host_name(host_index),
                                       client.process.describe_exit(*exit_code)));
  }
  return descriptions;
}

void FileClients::stop_clients() {
  for (auto& [host_index, client] : clients_) {
    client.process.kill_process();
    client.process.wait_for_exit();
    if (!client.is_finished) start_comparison(client, Outcome::kUnfinished);
    client.is_finished = true;
  }
}

void FileClients::finish_records(std::vector<ClientRecord>& clients) {
  for (auto& [host_index, client] : clients_) {
    const OutputComparison comparison =
        client.comparison.valid() ? client.comparison.get() : OutputComparison::kIdentical;
    ClientRecord& record = *std::ranges::lower_bound(clients, host_index, {}, &ClientRecord::client_index);
    record.has_corrupt_output = comparison == OutputComparison::kCorrupt;
    record.has_partial_output = comparison == OutputComparison::kPartial || client.has_partial_output;
    record.peak_rss_mib = client.process.get_peak_rss_mib();
  }
}

void FileClients::add_client(size_t host_index) {
  const Scenario& scenario = context_->get_scenario();
  const ContentObject& object = scenario.objects[scenario.hosts[host_index].fetch.object_index];
  const std::filesystem::path output_path = context_->get_host_directory(host_index) / "output";
  std::filesystem::create_directories(output_path.parent_path());
  Command command = context_->make_command("fetch", scenario.get_host_name(host_index));
  command.arguments.insert(command.arguments.end(), {object.name, "--json", "--quiet"});
  command.add_option("--output", output_path);
  command.add_option("--trust", context_->get_path("trusted.pub"));
  command.add_option("--timeout", std::to_string(to_seconds(scenario.run.unavailable_timeout)));
  auto address = emulator_->get_link_addresses(host_index).begin();
  const auto get_router_path = [&](size_t /*link_index*/) { return NetworkPath{.remote = *address++}; };
  auto link_index = scenario.hosts[host_index].link_indices.begin();
  for (const PathOptions& path : make_client_paths(scenario, scenario.hosts[host_index], get_router_path)) {
    std::string text = format_via_option(path);
    if (scenario.links[*link_index].service_area_index) {
      text += fmt::format(",source={},cache={}", get_interface_source_address(*link_index).to_string(),
                          (output_path.parent_path() / "routers").string());
    }
    command.add_option("--via", text);
    ++link_index;
  }
  Client& client = clients_.try_emplace(host_index, std::move(command)).first->second;
  client.object = &object;
  client.output_path = output_path;
}

void FileClients::finish_fetch(size_t host_index, Client& client, int exit_code) {
  const TimePoint end_time = get_current_time();
  const Outcome outcome = classify_exit(exit_code, client.state);
  const bool is_success = outcome == Outcome::kSuccess;
  emulator_->finish_process_fetch(
      host_index, end_time, outcome, is_success ? "" : client.process.read_log_tail(),
      is_success ? parse_fetch_counters(client.process.read_json_output()) : FetchCounters{});
  client.is_finished = true;
  inspect_output(client);
  start_comparison(client, outcome);
}

void FileClients::apply_state(Client& client) {
  if (!client.has_arrived || client.is_finished) return;
  apply_host_state(client.process, client.state);
  if (client.state.is_cancelled) client.process.send_signal(SIGINT);
}

void FileClients::inspect_output(Client& client) {
  struct stat status{};
  // A running fetch changes a directory in several steps, so a tree is compared only after the process ends.
  if (client.object->is_tree || ::stat(client.output_path.c_str(), &status) != 0) return;
  // A file of the right size that is modified in place after it has become visible was incomplete too.
  const struct stat previous = std::exchange(client.output_status, status).value_or(status);
  const bool is_modified =
      previous.st_ino == status.st_ino && std::tie(previous.st_mtim.tv_sec, previous.st_mtim.tv_nsec) !=
                                              std::tie(status.st_mtim.tv_sec, status.st_mtim.tv_nsec);
  if (is_modified || std::cmp_not_equal(status.st_size, client.object->size_bytes))
    client.has_partial_output = true;
}

void FileClients::start_comparison(Client& client, Outcome outcome) {
  const bool is_output_required = outcome == Outcome::kSuccess || client.output_status;
  if (!is_output_required && !std::filesystem::exists(client.output_path)) return;
  client.comparison =
      std::async(std::launch::async, [is_output_required, path = client.output_path, object = client.object] {
        ::setpriority(PRIO_PROCESS, 0, kLowestPriority);  // On Linux it applies to the calling thread.
        PosixFileSystem file_system;
        const OutputComparison comparison = require_success(compare_output(file_system, path, *object));
        if (comparison == OutputComparison::kIdentical) std::filesystem::remove_all(path);
        return comparison == OutputComparison::kMissing && is_output_required ? OutputComparison::kPartial
                                                                              : comparison;
      });
}

}  // namespace rankcast::testbed
