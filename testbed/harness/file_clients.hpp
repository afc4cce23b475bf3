// The clients with `output = "file"`: one `rankcast fetch` process each. The harness watches each output
// path, and compares the file with the source.
#pragma once

#include <sys/stat.h>

#include "testbed/emulator/emulator.hpp"
#include "testbed/harness/run_context.hpp"
#include "testbed/workload/object_files.hpp"

namespace rankcast::testbed {

class FileClients {
 public:
  FileClients(const RunContext& context, Emulator& emulator);

  [[nodiscard]] bool has_clients() const { return !clients_.empty(); }

  /// Starts the clients that have arrived by the scenario time `time`, and inspects those that run.
  void poll_clients(Duration time);

  /// Returns nullptr unless the host is a local client with a file output.
  HostProcess* find_process(size_t host_index);

  /// Ignores any other host.
  void apply_fault(size_t host_index, const Fault& fault, bool is_active);

  /// Reports the finished fetches to the emulator. Returns one description per process that has crashed.
  std::vector<std::string> collect_exits();

  /// Ends the processes. Later faults do not restart them.
  void stop_clients();

  /// Adds the peak memory and the output checks of the stopped clients to `clients`.
  void finish_records(std::vector<ClientRecord>& clients);

 private:
  struct Client {
    explicit Client(Command command) : process(std::move(command)) {}

    HostProcess process;
    const ContentObject* object = nullptr;
    std::filesystem::path output_path;
    HostState state;
    bool has_arrived = false;
    bool is_finished = false;
    bool has_partial_output = false;
    std::optional<struct stat> output_status;  ///< From the last inspection that found the output.
    std::future<OutputComparison> comparison;
  };

  void add_client(size_t host_index);
  void finish_fetch(size_t host_index, Client& client, int exit_code);
  static void apply_state(Client& client);
  static void inspect_output(Client& client);
  static void start_comparison(Client& client, Outcome outcome);

  const RunContext* context_;
  Emulator* emulator_;
  std::map<size_t, Client> clients_;
  Duration next_inspection_time_{};
};

}  // namespace rankcast::testbed
