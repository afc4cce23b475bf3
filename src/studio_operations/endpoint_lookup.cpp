#include "studio_operations/endpoint_lookup.hpp"

#include <csignal>
#include <thread>

#include "config/address_probe.hpp"
#include "io/system.hpp"
#include "runtime/address_resolution.hpp"

namespace rankcast {
namespace {

/// Every lookup has this long, which includes the probe of a name with several addresses.
constexpr Duration kMinLookupTime = 1500ms;

struct AddressLookup {
  std::string label;
  std::shared_future<Result<SocketAddress>> answer;
  std::optional<SocketAddress> previous_address;
  bool has_responded = false;

  [[nodiscard]] bool is_pending() const { return answer.wait_for(0s) != std::future_status::ready; }

  [[nodiscard]] Result<SocketAddress> get_address() const {
    Result<SocketAddress> address =
        is_pending() ? make_error(ErrorCode::kUnavailable, "cannot resolve {}: DNS has not answered", label)
                     : answer.get();
    if (!address && previous_address) return *previous_address;
    return address;
  }
};

/// The thread is detached, because getaddrinfo() cannot be interrupted.
AddressLookup start_address_lookup(const std::string& text,
                                   std::span<const OriginEndpoint> previous_endpoints) {
  std::packaged_task<Result<SocketAddress>()> task([text] { return resolve_daemon_address(text); });
  AddressLookup lookup{std::string(trim_text(text)), task.get_future()};
  if (const auto target = parse_host_and_port(text); target && !parse_ip_address(target->host)) {
    std::thread([task = std::move(task)]() mutable {
      // The thread can outlast the start of a command that handles SIGINT and SIGTERM itself.
      sigset_t signals;
      ::sigfillset(&signals);
      ::pthread_sigmask(SIG_BLOCK, &signals, nullptr);
      task();
    }).detach();
  } else {
    task();
  }
  const auto previous = std::ranges::find(previous_endpoints, lookup.label, &OriginEndpoint::label);
  if (previous != previous_endpoints.end()) lookup.previous_address = previous->address;
  return lookup;
}

/// Probes the known addresses until one more of them responds, and returns how many have responded.
size_t probe_known_addresses(std::vector<AddressLookup>& lookups) {
  std::vector<SocketAddress> addresses;
  for (const AddressLookup& lookup : lookups) {
    if (const Result<SocketAddress> address = lookup.get_address(); address && !lookup.has_responded)
      addresses.push_back(*address);
  }
  const auto responder =
      addresses.empty() ? std::nullopt : find_responding_address(addresses, {.attempt_delay = {}});
  for (AddressLookup& lookup : lookups)
    lookup.has_responded |= responder && lookup.get_address() == *responder;
  return std::ranges::count(lookups, true, &AddressLookup::has_responded);
}

void wait_for_lookups(std::vector<AddressLookup>& lookups, const EndpointLookupOptions& options) {
  const TimePoint start_time = get_current_time();
  while (true) {
    const auto pending = std::ranges::find_if(lookups, &AddressLookup::is_pending);
    if (pending == lookups.end()) return;
    if (pending->answer.wait_for(kProgressInterval) == std::future_status::ready) continue;
    const Duration elapsed_time = get_current_time() - start_time;
    if (elapsed_time >= options.timeout) return;
    if (elapsed_time < kMinLookupTime) continue;
    if (options.handle_progress &&
        !options.handle_progress({.label = "waiting", .note = pending->label + ": DNS has not answered"}))
      throw CommandError({ErrorCode::kOther, "interrupted"});
    if (probe_known_addresses(lookups) >= std::max(options.required_count, options.preferred_count)) return;
  }
}

}  // namespace

std::vector<OriginEndpoint> resolve_endpoints(const std::vector<std::string>& addresses,
                                              const EndpointLookupOptions& options) {
  std::vector<AddressLookup> lookups;
  lookups.reserve(addresses.size());
  for (const std::string& text : addresses)
    lookups.push_back(start_address_lookup(text, options.previous_endpoints));
  wait_for_lookups(lookups, options);
  std::vector<OriginEndpoint> endpoints;
  size_t remaining_count = addresses.size();
  for (const AddressLookup& lookup : lookups) {
    Result<SocketAddress> address = lookup.get_address();
    if (!address && address.error().code == ErrorCode::kUnavailable &&
        --remaining_count >= options.required_count) {
      options.handle_warning(address.error().message);
      continue;
    }
    endpoints.push_back({get_or_throw(std::move(address)), lookup.label});
  }
  return endpoints;
}

}  // namespace rankcast
