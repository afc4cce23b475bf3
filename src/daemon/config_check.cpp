#include "daemon/config_check.hpp"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "admin/status_format.hpp"
#include "cli/output.hpp"
#include "config/units.hpp"
#include "daemon/memory_limits.hpp"
#include "io/posix_file_system.hpp"
#include "runtime/address_resolution.hpp"

namespace rankcast {
namespace {

using nlohmann::json;

std::map<std::string, std::filesystem::path> list_directories(Role role, const DaemonConfig& config) {
  if (role == Role::kOrigin) return {{"store", config.origin.store_directory}};
  std::map<std::string, std::filesystem::path> directories;
  if (config.router.disk_cache) directories["disk-cache"] = config.router.disk_cache->directory;
  if (config.router.state_directory)
    directories["state-directory"] = config.router.state_directory->directory;
  return directories;
}

/// The daemon creates missing directories, so the nearest existing ancestor decides.
Result<> check_directory(const std::string& key, std::filesystem::path path) {
  PosixFileSystem file_system;
  auto status = file_system.get_status(path);
  for (; status && !*status; status = file_system.get_status(path)) {
    if (std::error_code error; std::filesystem::is_symlink(path, error))
      return make_error(ErrorCode::kIo, "{}: the target of the link {} is missing", key, path.native());
    path = path.parent_path();
  }
  if (!status) return make_error(ErrorCode::kIo, "{}: {}", key, status.error().message);
  if (!(*status)->is_directory)
    return make_error(ErrorCode::kIo, "{}: {} is not a directory", key, path.native());
  // The units create their directories at the start, and the check may run as another user.
  if (!file_system.is_directory_writable(path))
    spdlog::warn("{}: this user cannot write to {}", key, path.native());
  return {};
}

void warn_about_addresses(const DaemonConfig& config) {
  const auto open_socket = [&](const char* key, const IpAddress& address) {
    Result<UdpSocket> socket =
        UdpSocket::open({.local_address = {address}, .buffer_bytes = config.socket.buffer_bytes});
    if (!socket) spdlog::warn("{}: {}", key, socket.error().message);
    return socket;
  };
  if (const Result<UdpSocket> socket = open_socket("listen", config.socket.local_address.ip)) {
    if (const auto warning = socket->check_buffer_size(config.socket.buffer_bytes)) spdlog::warn(*warning);
  }
  if (config.admin_address) std::ignore = open_socket("admin", config.admin_address->ip);
  for (const std::string& peer : config.peers) {
    if (const auto addresses = resolve_addresses(peer); !addresses)
      spdlog::warn("peer: {}", addresses.error().message);
  }
}

json describe_router_settings(const RouterOptions& options) {
  const uint64_t fitted_bytes = fit_cache_size(options, read_memory_limits());
  if (fitted_bytes < options.cache_size_bytes)
    spdlog::warn("cache-size: the memory of this process suffices for {}", format_size(fitted_bytes));
  json settings{{"cache_size_bytes", options.cache_size_bytes}, {"threads", options.worker_count}};
  if (options.disk_cache) settings["disk_cache_size_bytes"] = options.disk_cache->capacity_bytes;
  if (options.egress_limit_bps) settings["egress_limit"] = format_rate(*options.egress_limit_bps);
  if (options.discovery.overflow_limit_bps)
    settings["overflow_limit"] = format_rate(*options.discovery.overflow_limit_bps);
  if (options.discovery.public_address)
    settings["public_address"] = options.discovery.public_address->to_string();
  if (options.discovery.second_address)
    settings["second_public_address"] = options.discovery.second_address->to_string();
  for (const IpPrefix& prefix : options.discovery.client_prefixes)
    settings["client_prefix"].push_back(prefix.to_string());
  return settings;
}

json describe_origin_settings(const OriginOptions& options) {
  return {{"cache_size_bytes", options.cache_size_bytes},
          {"origin_count", options.origin_count == 0 ? json() : json(options.origin_count)},
          {"prefix", options.name_prefixes}};
}

}  // namespace

Result<DaemonConfig> load_checked_config(Role role, const DaemonArguments& arguments,
                                         const DaemonConfig* running) {
  Result<DaemonConfig> config = load_daemon_config(role, arguments, running);
  RANKCAST_RETURN_IF_ERROR(config);
  for (const auto& [key, path] : list_directories(role, *config))
    RANKCAST_RETURN_IF_ERROR(check_directory(key, path));
  return config;
}

Result<> check_daemon_config(Role role, const DaemonArguments& arguments) {
  const Result<DaemonConfig> config = load_checked_config(role, arguments, nullptr);
  RANKCAST_RETURN_IF_ERROR(config);
  json settings = role == Role::kRouter ? describe_router_settings(config->router)
                                        : describe_origin_settings(config->origin);
  for (const auto& [key, path] : list_directories(role, *config)) settings[key] = path.native();
  if (config->reserved_cache_bytes > 0) settings["reserve_cache_bytes"] = config->reserved_cache_bytes;
  if (config->reserved_cache_bytes > config->router.cache_size_bytes)
    spdlog::warn("reserve-cache: it exceeds the cache-size of {}",
                 format_size(config->router.cache_size_bytes));
  warn_about_addresses(*config);
  const NodeCertificate& certificate = config->identity->get_certificate();
  settings.update({{"listen", config->socket.local_address.to_string()},
                   {"admin", config->admin_address ? json(config->admin_address->to_string()) : json()},
                   {"peer", config->peers},
                   {"identity", certificate.name},
                   {"network_public_key", format_hex(certificate.root_key.bytes)},
                   {"trust", config->trust_store.describe_keys()}});
  return write_stdout(
      fmt::format("{}\n\nthe configuration of the {} is valid\n", format_status(settings), to_string(role)));
}

}  // namespace rankcast
