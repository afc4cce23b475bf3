#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "apps/rankcast/command.hpp"
#include "apps/rankcast/keygen_command.hpp"
#include "base/random.hpp"
#include "cli/decimal_option.hpp"
#include "cli/output.hpp"
#include "io/child_process.hpp"
#include "io/posix_file_system.hpp"
#include "io/signal_receiver.hpp"
#include "io/system.hpp"
#include "io/temporary_directory.hpp"
#include "store/witness.hpp"

namespace rankcast {
namespace {

using Path = std::filesystem::path;
using Words = std::vector<std::string>;

constexpr size_t kMaxNodeCount = 64;
constexpr size_t kSampleBytes = 8'000'000;
constexpr const char* kSampleName = "/demo/sample";
constexpr const char* kEphemeralAddress = "127.0.0.1:0";

struct ClusterArguments {
  size_t origin_count = 2;
  size_t router_count = 2;
  std::string directory;
  bool prints_json = false;
};

struct ClusterNode {
  std::string role;
  std::string name;
  Path log_path;
  std::unique_ptr<ChildProcess> process;
  std::string address;
  std::string admin_address;
};

/// The bytes are the same in every run, so that a reused directory accepts the sample again.
void create_sample_file(const Path& path) {
  if (std::filesystem::exists(path)) return;
  std::string content(kSampleBytes, '\0');
  std::ranges::generate(content, [random = Random(0)]() mutable { return static_cast<char>(random()); });
  get_or_throw(create_text_file(path, content,
                                std::filesystem::perms::owner_read | std::filesystem::perms::owner_write));
}

/// The origins form a full mesh, and every router is a neighbor of every origin.
class Cluster {
 public:
  explicit Cluster(const Path& directory)
      : directory_(std::filesystem::absolute(directory).lexically_normal()) {}

  void start_nodes(const ClusterArguments& arguments) {
    if (!std::filesystem::exists(directory_ / kNetworkKeyFileName)) generate_key_files(directory_);
    create_sample_file(sample_path_);
    for (size_t number = 1; number <= arguments.origin_count; ++number) {
      const std::string name = fmt::format("origin-{}", number);
      start_node("origin", name,
                 {"--store", directory_ / name, "--origin-count", std::to_string(arguments.origin_count)});
    }
    for (size_t number = 1; number <= arguments.router_count; ++number) {
      start_node("router", fmt::format("router-{}", number), {"--cache-size", "1GiB"});
    }
  }

  /// Reports the nodes that have exited. Throws CommandError if none is left.
  void remove_exited_nodes() {
    std::erase_if(nodes_, [](const ClusterNode& node) {
      if (node.process->is_running()) return false;
      spdlog::warn("{} has exited; its log is {}", node.name, node.log_path.native());
      return true;
    });
    if (nodes_.empty()) throw CommandError({.message = "all nodes have exited"});
  }

  [[nodiscard]] nlohmann::json describe_as_json() const {
    nlohmann::json description{{"directory", directory_.native()},
                               {"publish_command", format_publish_command()},
                               {"fetch_command", format_fetch_command()}};
    for (const ClusterNode& node : nodes_) {
      description[node.role + "s"].push_back({{"name", node.name},
                                              {"address", node.address},
                                              {"admin_address", node.admin_address},
                                              {"pid", node.process->get_process_id()}});
    }
    return description;
  }

  [[nodiscard]] std::string describe_as_text() const {
    std::vector<Words> rows{{"node", "address", "admin", "pid"}};
    for (const ClusterNode& node : nodes_) {
      rows.push_back(
          {node.name, node.address, node.admin_address, std::to_string(node.process->get_process_id())});
    }
    return fmt::format(
        "{}\n\nKeys, stores and logs are in {}. In another terminal, run:\n\n{}\n\n{}\n\n{}\n\n"
        "Press Ctrl-C to stop all nodes.",
        format_table(rows), directory_.native(), format_publish_command(), format_fetch_command(),
        format_shell_command({program_path_, "status", nodes_.back().admin_address}));
  }

 private:
  void start_node(const std::string& role, const std::string& name, const Words& role_arguments) {
    Words words{program_path_, role, "--listen", kEphemeralAddress, "--admin", kEphemeralAddress};
    words.insert(words.end(), role_arguments.begin(), role_arguments.end());
    append_file(words, "--trust", kPublicKeyFileName);
    append_file(words, "--network-key", kNetworkKeyFileName);
    append_addresses(words, "--peer", "origin");
    ClusterNode node{.role = role, .name = name, .log_path = directory_ / (name + ".log")};
    node.process = std::make_unique<ChildProcess>(words, node.log_path);
    node.address = read_announced_address(node);
    node.admin_address = read_announced_address(node);
    nodes_.push_back(std::move(node));
  }

  static std::string read_announced_address(const ClusterNode& node) {
    if (const std::optional<std::string> line = node.process->read_line())
      return line->substr(line->rfind(' ') + 1);
    throw CommandError({.message = fmt::format("{} did not start:\n{}", node.name,
                                               read_text_file(node.log_path).value_or(""))});
  }

  void append_file(Words& words, const std::string& option, const Path& file_name) const {
    words.insert(words.end(), {option, directory_ / file_name});
  }

  void append_addresses(Words& words, const std::string& option, std::string_view role) const {
    for (const ClusterNode& node : nodes_) {
      if (node.role == role) words.insert(words.end(), {option, node.address});
    }
  }

  [[nodiscard]] std::string format_publish_command() const {
    Words words{program_path_, "publish", sample_path_, kSampleName};
    append_addresses(words, "--origin", "origin");
    append_file(words, "--key", kPrivateKeyFileName);
    append_file(words, "--network-key", kNetworkKeyFileName);
    return format_shell_command(words);
  }

  [[nodiscard]] std::string format_fetch_command() const {
    Words words{program_path_, "fetch", kSampleName};
    append_addresses(words, "--via", "router");
    append_file(words, "--trust", kPublicKeyFileName);
    append_file(words, "--output", "fetched.bin");
    return format_shell_command(words);
  }

  Path directory_;
  Path sample_path_ = directory_ / "sample.bin";
  std::string program_path_ = get_program_path();
  std::vector<ClusterNode> nodes_;
};

void run_cluster(const ClusterArguments& arguments) {
  const SignalReceiver signals{SIGINT, SIGTERM, SIGHUP, SIGPIPE, SIGCHLD};
  std::optional<TemporaryDirectory> temporary_directory;
  std::optional<WitnessRemover> witness_remover;
  if (arguments.directory.empty())
    witness_remover.emplace(temporary_directory.emplace("rankcast-cluster").get_path());
  Cluster cluster(temporary_directory ? temporary_directory->get_path() : Path(arguments.directory));
  cluster.start_nodes(arguments);
  print_line(arguments.prints_json ? format_json(cluster.describe_as_json()) : cluster.describe_as_text());
  while (signals.wait_for_signal() == SIGCHLD) cluster.remove_exited_nodes();
}

}  // namespace

void add_cluster_command(CLI::App& app) {
  auto arguments = std::make_shared<ClusterArguments>();
  CLI::App* command = app.add_subcommand("cluster", "Run a local network, one process per node");
  const CLI::Validator count_range = CLI::Range(size_t{1}, kMaxNodeCount).description("");
  for (CLI::Option* option :
       {command->add_option("--origins", arguments->origin_count, "Origins; a publish needs 2"),
        command->add_option("--routers", arguments->router_count, "Routers")}) {
    option->type_name("N")->transform(make_decimal_transform())->check(count_range)->capture_default_str();
  }
  command
      ->add_option("--directory", arguments->directory,
                   "Keeps keys, stores and logs (default: a temporary directory)")
      ->type_name("DIRECTORY");
  command->add_flag("--json", arguments->prints_json, "Print the nodes and commands as one JSON object");
  command->callback([arguments] { run_cluster(*arguments); });
}

}  // namespace rankcast
