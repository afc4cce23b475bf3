#include "proxy/host_lookup.hpp"

#include "runtime/platform.hpp"

namespace rankcast {
namespace {

constexpr Duration kLookupInterval = 2s;

}  // namespace

void HostLookup::update_addresses(TimePoint now, bool is_outdated) {
  if (lookup_.valid()) {
    if (lookup_.wait_for(0s) != std::future_status::ready) return;
    if (Addresses result = lookup_.get(); result || !addresses_ || addresses_->empty())
      addresses_ = std::move(result);
  }
  if (now < next_lookup_time_ || (!is_outdated && next_lookup_time_ != TimePoint::min())) return;
  next_lookup_time_ = now + kLookupInterval;
  if (parse_ip_address(parse_host_and_port(address_).value_or(HostAndPort{}).host)) {
    addresses_ = resolve_addresses(address_);
    return;
  }
  // A lookup cannot be interrupted, so its thread can outlive this object.
  const auto task = std::make_shared<std::packaged_task<Addresses()>>(
      [address = address_] { return resolve_addresses(address); });
  try {
    std::future<Addresses> lookup = task->get_future();
    get_platform().start_thread("rankcast-dns", [task] { (*task)(); })->detach();
    lookup_ = std::move(lookup);
  } catch (const std::system_error& error) {
    addresses_ = make_error(ErrorCode::kOther, "cannot start a thread for its lookup: {}", error.what());
  }
}

}  // namespace rankcast
