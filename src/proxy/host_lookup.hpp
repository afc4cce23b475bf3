// The addresses of one host. Its DNS lookups run on other threads, without a timeout.
#pragma once

#include <future>

#include "base/time.hpp"
#include "runtime/address_resolution.hpp"

namespace rankcast {

class HostLookup {
 public:
  using Addresses = Result<std::vector<SocketAddress>>;

  /// `address` is HOST:PORT.
  explicit HostLookup(std::string address) : address_(std::move(address)) {}

  /// Takes the result of a lookup that has ended. It starts the first one, and another one if `is_outdated`.
  void update_addresses(TimePoint now, bool is_outdated);

  /// Is empty until the first lookup has ended. A failed lookup keeps the previous addresses.
  [[nodiscard]] const Addresses& get_addresses() const { return addresses_; }

 private:
  std::string address_;
  Addresses addresses_;
  std::future<Addresses> lookup_;
  TimePoint next_lookup_time_ = TimePoint::min();
};

}  // namespace rankcast
