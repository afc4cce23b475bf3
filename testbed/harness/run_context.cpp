#include "testbed/harness/run_context.hpp"

#include <poll.h>

#include "config/key_files.hpp"
#include "io/posix_file_system.hpp"
#include "io/system.hpp"

namespace rankcast::testbed {
namespace {

/// 127.1.0.0 is the address of the port reservation, and the nodes follow it.
constexpr uint32_t kBaseAddress = 0x7F010000;

/// The admin endpoints follow 127.33.0.0.
constexpr size_t kAdminAddressOffset = 0x200000;

/// Below the ephemeral ports of Linux.
constexpr uint16_t kFirstNodePort = 21'000;
constexpr uint16_t kLastNodePort = 21'999;

UdpSocket reserve_node_port() {
  for (uint16_t port = kFirstNodePort;; ++port) {
    Result<UdpSocket> socket = UdpSocket::open({.local_address = {IpAddress::from_ipv4(kBaseAddress), port}});
    if (socket || port == kLastNodePort) return require_success(std::move(socket));
  }
}

RunKeys make_keys(const std::optional<ShardOptions>& shard) {
  RunKeys keys{.network_key = {generate_random_seed()}, .trusted_key = {generate_random_seed()}};
  if (shard) {
    keys.network_key = require_success(load_network_key(shard->key_directory / "network.key"));
    keys.trusted_key = require_success(load_private_key(shard->key_directory / "publisher.key"));
  }
  keys.untrusted_key = {compute_hmac(keys.trusted_key.bytes, as_byte_span("untrusted"))};
  return keys;
}

}  // namespace

RunContext::RunContext(const Scenario& scenario, const RunOptions& options)
    : scenario_(&scenario),
      options_(&options),
      keys_(make_keys(options.shard)),
      directory_(options.work_directory),
      port_reservation_(reserve_node_port()) {
  if (directory_.empty()) directory_ = temporary_directory_.emplace("rankcast-testbed").get_path();
  if (std::filesystem::exists(directory_) && !std::filesystem::is_empty(directory_)) {
    throw std::runtime_error(fmt::format("--work-directory {} is not empty", directory_.string()));
  }
  directory_ = std::filesystem::absolute(directory_);
  witness_remover_.emplace(get_path("hosts"));
  std::filesystem::create_directories(get_path("logs"));
  write_key_files();
}

SocketAddress RunContext::get_node_address(size_t host_index) const {
  // Referrals carry addresses between shards, so all shards must choose the same port.
  return {
      IpAddress::from_ipv4(kBaseAddress + 1 + static_cast<uint32_t>(host_index)),
      options_->shard ? options_->shard->addresses.front().port : port_reservation_.get_local_address().port};
}

SocketAddress RunContext::get_admin_address(size_t host_index) const {
  return get_node_address(kAdminAddressOffset + host_index);
}

Command RunContext::make_command(std::string subcommand, std::string_view log_name) const {
  return {.arguments = {options_->rankcast_path, std::move(subcommand)},
          .log_path = get_path(fmt::format("logs/{}.log", log_name))};
}

bool RunContext::wait_for_signal(Duration timeout) {
  pollfd event{.fd = signals_.get_descriptor(), .events = POLLIN};
  if (::poll(&event, 1, static_cast<int>(timeout / 1ms)) <= 0) return false;
  const int signal_number = signals_.wait_for_signal();
  if (signal_number == SIGCHLD) return true;
  if (signal_number != SIGTERM || !is_termination_deferred_) throw InterruptedError(signal_number);
  is_terminated_ = true;
  return false;
}

void RunContext::write_key_files() const {
  const auto write_key = [&](const std::string& file_name, const std::string& text) {
    require_success(create_text_file(
        get_path(file_name), text, std::filesystem::perms::owner_read | std::filesystem::perms::owner_write));
  };
  write_key("network.key", format_network_key(keys_.network_key));
  for (const auto& [name, key] :
       {std::pair{"trusted", keys_.trusted_key}, {"untrusted", keys_.untrusted_key}}) {
    write_key(fmt::format("{}.key", name), format_private_key_pem(key));
    write_key(fmt::format("{}.pub", name), format_public_key_pem(derive_public_key(key)));
  }
}

}  // namespace rankcast::testbed
