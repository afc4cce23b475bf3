#include "daemon/daemon_config.hpp"

#include <charconv>
#include <set>

#include "config/key_files.hpp"
#include "config/units.hpp"
#include "content/name.hpp"
#include "daemon/default_state_directory.hpp"
#include "daemon/peer_resolver.hpp"
#include "forwarder/disk_cache.hpp"
#include "forwarder/router.hpp"
#include "io/cgroups.hpp"
#include "runtime/address_resolution.hpp"

namespace rankcast {
namespace {

constexpr uint64_t kMinSocketBufferBytes = 4096;
constexpr uint64_t kMaxSocketBufferBytes = uint64_t{512} << 20;
constexpr uint64_t kMaxCacheSizeBytes = uint64_t{1} << 50;
constexpr double kMinEgressLimitBps = 100e3;
constexpr uint64_t kMaxTcpConnections = 1'000'000;
constexpr uint64_t kMaxIntervalSeconds = 1'000'000'000;

/// Stores parsed settings in their destinations. A missing key leaves its destination unchanged. The reader
/// keeps the first error, so the caller checks get_result() once.
class SettingsReader {
 public:
  explicit SettingsReader(const Settings& settings) : settings_(&settings) {}

  [[nodiscard]] const Result<>& get_result() const { return result_; }

  [[nodiscard]] bool has_key(const std::string& key) const {
    return settings_->contains(key) && !settings_->at(key).empty();
  }

  void require_keys(std::initializer_list<std::string> keys) {
    for (const std::string& key : keys) {
      if (!result_ || has_key(key)) continue;
      result_ = make_error(ErrorCode::kInvalidArgument,
                           "--{0} is required, or the key {0} in the --config file", key);
    }
  }

  void require_one_key(const std::string& key, const std::string& alternative_key) {
    if (!result_ || has_key(key) != has_key(alternative_key)) return;
    result_ = make_error(ErrorCode::kInvalidArgument,
                         "either --{} or --{} is required, or its key in the --config file; found {}", key,
                         alternative_key, has_key(key) ? "both" : "neither");
  }

  void visit_values(const std::string& key, const std::function<Result<>(const SettingValue&)>& visitor) {
    if (!has_key(key)) return;
    for (const SettingValue& value : settings_->at(key)) {
      if (!result_) return;
      if (const Result<> result = visitor(value); !result) {
        const bool is_temporary = result.error().code == ErrorCode::kUnavailable;
        result_ = make_error(is_temporary ? ErrorCode::kUnavailable : ErrorCode::kInvalidArgument, "{}: {}",
                             value.location, result.error().message);
      }
    }
  }

  /// `parse_text` maps a string to a Result.
  void read_value(const std::string& key, auto& destination, const auto& parse_text) {
    visit_values(key, [&](const SettingValue& value) {
      return parse_text(value.text).map([&](const auto& parsed) { destination = parsed; });
    });
  }

  void read_path(const std::string& key, std::filesystem::path& destination) {
    visit_values(key, [&](const SettingValue& value) -> Result<> {
      if (value.text.empty()) return make_error(ErrorCode::kInvalidArgument, "the path is empty");
      destination = value.base_directory / value.text;
      return {};
    });
  }

 private:
  const Settings* settings_;
  Result<> result_;
};

template <class Value>
auto make_integer_parser(uint64_t min_value, uint64_t max_value) {
  return [=](std::string_view text) -> Result<Value> {
    text = trim_text(text);
    uint64_t value = 0;
    const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
    if (error == std::errc{} && end == text.end() && value >= min_value && value <= max_value) {
      return static_cast<Value>(value);
    }
    return make_error(ErrorCode::kInvalidArgument, "expected an integer from {} to {}, found \"{}\"",
                      min_value, max_value, text);
  };
}

auto make_size_parser(uint64_t min_bytes, uint64_t max_bytes) {
  return [=](std::string_view text) -> Result<uint64_t> {
    Result<uint64_t> size_bytes = parse_size(text);
    if (!size_bytes || (*size_bytes >= min_bytes && *size_bytes <= max_bytes)) return size_bytes;
    return make_error(ErrorCode::kInvalidArgument, "expected {} to {} bytes, found {}", min_bytes, max_bytes,
                      *size_bytes);
  };
}

Result<uint64_t> parse_byte_rate(std::string_view text) {
  return parse_rate(text).map(
      [](double bits_per_second) { return static_cast<uint64_t>(bits_per_second / 8); });
}

Result<double> parse_egress_limit(std::string_view text) {
  Result<double> rate_bps = parse_rate(text);
  if (!rate_bps || *rate_bps >= kMinEgressLimitBps) return rate_bps;
  return make_error(ErrorCode::kInvalidArgument, "expected at least {}, found \"{}\"",
                    format_rate(kMinEgressLimitBps), text);
}

Result<ServicePolicy> parse_service_policy(std::string_view text) {
  if (text == "ordered") return ServicePolicy::kOrdered;
  if (text == "equal") return ServicePolicy::kEqual;
  return make_error(ErrorCode::kInvalidArgument, R"(expected "ordered" or "equal", found "{}")", text);
}

/// Of a DNS name's addresses, the first of each IP version counts.
Result<> add_public_addresses(std::string_view text, DiscoveryOptions& options) {
  const Result<std::vector<SocketAddress>> addresses = resolve_addresses(text);
  RANKCAST_RETURN_IF_ERROR(addresses);
  const SocketAddress& first = addresses->front();
  if (!is_referable_address(first, first.ip)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "expected a unicast address that is not link-local and a port other than 0, found {}",
                      first.to_string());
  }
  const bool is_first_value = !options.public_address;
  if (is_first_value) options.public_address = first;
  const auto second = std::ranges::find_if(*addresses, [&](const SocketAddress& address) {
    return address.ip.is_ipv4() != options.public_address->ip.is_ipv4() &&
           is_referable_address(address, address.ip);
  });
  if (!is_first_value && (options.second_address || second == addresses->end()))
    return make_error(ErrorCode::kInvalidArgument,
                      "a router has one address of each IP version, found another: {}", text);
  if (second != addresses->end()) options.second_address = *second;
  return {};
}

Result<IpPrefix> parse_ip_prefix(std::string_view text) {
  const size_t slash_index = text.find('/');
  if (slash_index == std::string_view::npos)
    return make_error(ErrorCode::kInvalidArgument, "expected IP/LENGTH, found \"{}\"", text);
  const Result<IpAddress> address = parse_ip_address(text.substr(0, slash_index));
  RANKCAST_RETURN_IF_ERROR(address);
  const uint8_t offset = address->is_ipv4() ? kIpv4MappedPrefixLength : 0;
  const Result<uint8_t> length =
      make_integer_parser<uint8_t>(0, kMaxIpPrefixLength - offset)(text.substr(slash_index + 1));
  RANKCAST_RETURN_IF_ERROR(length);
  const IpPrefix prefix = IpPrefix::from_address(*address, offset + *length);
  if (prefix.address == *address) return prefix;
  return make_error(ErrorCode::kInvalidArgument, "{} has bits set after its length; did you mean {}?",
                    trim_text(text), prefix.to_string());
}

Result<size_t> parse_worker_count(std::string_view text) {
  if (to_lowercase(trim_text(text)) == "auto") return std::min(count_usable_cpus(), kMaxRouterWorkers);
  return make_integer_parser<size_t>(1, kMaxRouterWorkers)(text);
}

Result<spdlog::level::level_enum> parse_log_level(std::string_view text) {
  const spdlog::level::level_enum level = spdlog::level::from_str(to_lowercase(trim_text(text)));
  if (level <= spdlog::level::err) return level;
  return make_error(ErrorCode::kInvalidArgument, "expected debug, info, warning or error, found \"{}\"",
                    text);
}

Result<> validate_peer(std::string_view text, const SocketAddress& listen_address) {
  const Result<HostAndPort> peer = parse_host_and_port(text);
  RANKCAST_RETURN_IF_ERROR(peer);
  if (peer->port == 0) return make_error(ErrorCode::kInvalidArgument, "the port of {} must not be 0", text);
  const Result<IpAddress> ip = parse_ip_address(peer->host);
  if (!ip || is_family_reachable(listen_address.ip, *ip)) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "{} and the listen address {} differ in IP version; listen on [::]:{} to use both", text,
                    listen_address.to_string(), listen_address.port);
}

void read_common_settings(SettingsReader& reader, DaemonConfig& config) {
  reader.require_keys({"listen", "trust"});
  reader.read_value("listen", config.socket.local_address, resolve_address);
  reader.read_value("admin", config.admin_address, resolve_address);
  reader.read_value("log-level", config.log_level, parse_log_level);
  reader.read_value("socket-buffer", config.socket.buffer_bytes,
                    make_size_parser(kMinSocketBufferBytes, kMaxSocketBufferBytes));
  reader.visit_values("peer", [&](const SettingValue& value) {
    config.peers.push_back(value.text);
    return validate_peer(value.text, config.socket.local_address);
  });
  reader.visit_values("trust", [&](const SettingValue& value) {
    return add_trusted_key(config.trust_store, value.text, value.base_directory);
  });
  reader.visit_values("trust", [&](const SettingValue& /*value*/) -> Result<> {
    if (!config.trust_store.is_empty()) return {};
    return make_error(ErrorCode::kInvalidArgument,
                      "found only the network's key; add a publisher's, such as publisher.pub");
  });
}

void read_identity(SettingsReader& reader, Role role, IdentityPointer& identity) {
  reader.require_one_key("identity", "network-key");
  for (const auto& [key, load] :
       {std::pair("identity", &load_identity), std::pair("network-key", &load_self_enrolled_identity)}) {
    reader.visit_values(key, [&, load = load](const SettingValue& value) {
      return load(value.base_directory / value.text, role).map([&](const auto& loaded) {
        identity = loaded;
      });
    });
  }
}

void read_tcp_settings(SettingsReader& reader, DaemonConfig& config) {
  reader.read_value("max-tcp-connections", config.max_tcp_connections,
                    make_integer_parser<size_t>(0, kMaxTcpConnections));
  reader.visit_values("tls-certificate", [&](const SettingValue& value) {
    return load_server_tls_context(value.base_directory / value.text).map([&](const TlsContext& context) {
      config.tls_context = context;
    });
  });
}

void read_state_directory(SettingsReader& reader, const DaemonArguments& arguments, DaemonConfig& config) {
  RouterOptions& options = config.router;
  const std::string key = reader.has_key("state-directory") ? "state-directory" : "disk-cache";
  if (reader.has_key(key)) {
    reader.read_path(key, options.state_directory.emplace().directory);
  } else if (const auto directory = find_default_state_directory()) {
    std::error_code error;
    const std::string instance = fmt::format(
        "{} {}",
        std::filesystem::absolute(arguments.config_path.empty() ? "." : arguments.config_path, error)
            .native(),
        config.socket.local_address.to_string());
    options.state_directory = {.directory = *directory,
                               .instance_label = format_hex(compute_sha256(as_byte_span(instance)))};
  } else if (reader.has_key("identity")) {
    reader.require_keys({"state-directory"});  // A restart would forget the revocations.
  }
}

void read_router_settings(SettingsReader& reader, RouterOptions& options) {
  reader.read_value("cache-size", options.cache_size_bytes,
                    make_size_parser(kMinCacheSizeBytes, kMaxCacheSizeBytes));
  reader.read_value("threads", options.worker_count, parse_worker_count);
  reader.read_value("egress-limit", options.egress_limit_bps, parse_egress_limit);
  reader.read_value("service", options.service_policy, parse_service_policy);
  reader.read_value("overflow-limit", options.discovery.overflow_limit_bps, parse_rate);
  reader.visit_values("public-address", [&](const SettingValue& value) {
    return add_public_addresses(value.text, options.discovery);
  });
  reader.visit_values("client-prefix", [&](const SettingValue& value) -> Result<> {
    std::vector<IpPrefix>& prefixes = options.discovery.client_prefixes;
    const size_t max_count =
        kMaxClientPrefixes - (options.discovery.second_address ? kSecondAddressPrefixCount : 0);
    if (prefixes.size() == max_count)
      return make_error(ErrorCode::kInvalidArgument, "this router can have at most {} prefixes", max_count);
    return parse_ip_prefix(value.text).map([&](const IpPrefix& prefix) { prefixes.push_back(prefix); });
  });
  if (!reader.has_key("disk-cache") && !reader.has_key("disk-cache-size")) return;
  reader.require_keys({"disk-cache", "disk-cache-size"});
  DiskCacheOptions& disk_cache = options.disk_cache.emplace();
  reader.read_path("disk-cache", disk_cache.directory);
  reader.read_value("disk-cache-size", disk_cache.capacity_bytes,
                    make_size_parser(kMinCacheSizeBytes, kMaxCacheSizeBytes));
  reader.visit_values("disk-cache-size", [&](const SettingValue& /*value*/) {
    return DiskCache::validate_size(disk_cache, options.cache_size_bytes);
  });
}

void read_origin_settings(SettingsReader& reader, OriginOptions& options) {
  reader.require_keys({"store"});
  reader.read_path("store", options.store_directory);
  reader.read_value("origin-count", options.origin_count, make_integer_parser<uint16_t>(1, UINT16_MAX));
  reader.read_value("cache-size", options.cache_size_bytes,
                    make_size_parser(kMinCacheSizeBytes, kMaxCacheSizeBytes));
  reader.read_value("scrub-interval", options.scrub.interval,
                    make_integer_parser<std::chrono::seconds>(1, kMaxIntervalSeconds));
  reader.read_value("scrub-rate", options.scrub.bytes_per_second, parse_byte_rate);
  if (reader.has_key("prefix")) options.name_prefixes.clear();
  reader.visit_values("prefix", [&](const SettingValue& value) {
    return parse_name_prefix(value.text).map([&](const std::string& prefix) {
      options.name_prefixes.push_back(prefix);
    });
  });
}

std::vector<std::string> list_texts(const Settings& settings, const std::string& key) {
  std::vector<std::string> texts;
  if (settings.contains(key))
    std::ranges::transform(settings.at(key), std::back_inserter(texts), &SettingValue::text);
  return texts;
}

/// Replaces each address setting that `running` has too with the result of its lookup.
Settings reuse_resolved_addresses(Settings settings, const DaemonConfig& running) {
  const auto reuse_addresses = [&](const std::string& key,
                                   std::initializer_list<std::optional<SocketAddress>> addresses) {
    const std::vector<std::string> texts = list_texts(settings, key);
    if (texts.empty() || texts != list_texts(running.settings, key)) return;
    std::vector<SettingValue>& values = settings.at(key);
    const std::string location = std::exchange(values, {}).front().location;
    for (const std::optional<SocketAddress>& address : addresses) {
      if (address) values.push_back({.text = address->to_string(), .location = location});
    }
  };
  const DiscoveryOptions& discovery = running.router.discovery;
  reuse_addresses("listen", {running.socket.local_address});
  reuse_addresses("admin", {running.admin_address});
  reuse_addresses("public-address", {discovery.public_address, discovery.second_address});
  return settings;
}

}  // namespace

Result<DaemonConfig> load_daemon_config(Role role, const DaemonArguments& arguments,
                                        const DaemonConfig* running) {
  const Result<Settings> settings = load_settings(role, arguments);
  RANKCAST_RETURN_IF_ERROR(settings);
  DaemonConfig config{.settings = *settings};
  const Settings effective_settings =
      running == nullptr ? *settings : reuse_resolved_addresses(*settings, *running);
  SettingsReader reader(effective_settings);
  read_common_settings(reader, config);
  read_identity(reader, role, config.identity);
  if (role == Role::kRouter) {
    read_router_settings(reader, config.router);
    reader.read_value("reserve-cache", config.reserved_cache_bytes, make_size_parser(0, kMaxCacheSizeBytes));
    read_state_directory(reader, arguments, config);
    read_tcp_settings(reader, config);
  } else {
    read_origin_settings(reader, config.origin);
  }
  RANKCAST_RETURN_IF_ERROR(reader.get_result());
  return config;
}

std::vector<std::string> list_keys_needing_restart(const DaemonConfig& running,
                                                   const DaemonConfig& reloaded) {
  std::set<std::string> keys;
  for (const Settings* settings : {&running.settings, &reloaded.settings}) {
    for (const auto& [key, values] : *settings) {
      if (list_texts(running.settings, key) != list_texts(reloaded.settings, key)) keys.insert(key);
    }
  }
  for (const char* reloadable_key :
       {"peer", "trust", "identity", "network-key", "log-level", "tls-certificate"})
    keys.erase(reloadable_key);
  return {keys.begin(), keys.end()};
}

bool has_dedicated_forwarder(const DaemonConfig& config) {
  // With fewer CPUs, a further thread only takes its time from another worker.
  constexpr size_t kMinThreadCount = 4;
  return config.router.worker_count >= kMinThreadCount;
}

size_t count_router_workers(const DaemonConfig& config) {
  return std::min(config.router.worker_count + (has_dedicated_forwarder(config) ? 1 : 0), kMaxRouterWorkers);
}

}  // namespace rankcast
