#include "daemon/peer_resolver.hpp"

#include <gmock/gmock.h>

#include <semaphore>

namespace rankcast {
namespace {

using Addresses = std::vector<SocketAddress>;

TEST(PeerResolverTest, ChangesTheAddressOnlyWhenDnsNoLongerListsIt) {
  const SocketAddress first = resolve_address("127.0.0.1:1").value();
  const SocketAddress second = resolve_address("127.0.0.2:1").value();
  const SocketAddress ipv6 = resolve_address("[::1]:1").value();
  const Result<Addresses> failure = make_error(ErrorCode::kUnavailable, "no DNS server");
  const std::vector<Result<Addresses>> answers{
      failure,          Addresses{ipv6, first}, failure, Addresses{second, first}, Addresses{first, second},
      Addresses{second}};
  size_t lookup_count = 0;
  std::vector<Addresses> reports;
  std::counting_semaphore<> report_signal(0);
  PeerResolver resolver({
      .local_ip = first.ip,
      .handle_addresses =
          [&](const Addresses& addresses, size_t /*unresolved_count*/) {
            reports.push_back(addresses);
            report_signal.release();
          },
      .resolve_peer =
          [&](std::string_view /*text*/) { return answers[std::min(lookup_count++, answers.size() - 1)]; },
      .probe_addresses = [](const Addresses& /*addresses*/,
                            const ProbeOptions& /*options*/) { return std::nullopt; },
      .refresh_interval = 1ms,
      .retry_interval = 1ms,
  });
  resolver.set_peers({"peer.test:1"});
  report_signal.acquire();  // The first lookup fails, which changes the count of unresolved peers.
  report_signal.acquire();
  report_signal.acquire();
  resolver.set_peers({});
  report_signal.acquire();
  EXPECT_THAT(reports, testing::ElementsAre(Addresses{}, Addresses{first}, Addresses{second}, Addresses{}));
}

TEST(PeerResolverTest, ChangesToAnAddressThatRespondsAndKeepsIt) {
  const SocketAddress first = resolve_address("127.0.0.1:1").value();
  const SocketAddress second = resolve_address("[::1]:1").value();
  const std::vector<Addresses> responding_addresses{{}, {second}, {first, second}, {}, {second}, {first}};
  size_t probe_count = 0;
  std::vector<std::pair<size_t, Addresses>> reports;
  std::counting_semaphore<> report_signal(0);
  PeerResolver resolver({
      .handle_addresses =
          [&](const Addresses& addresses, size_t /*unresolved_count*/) {
            reports.emplace_back(probe_count, addresses);
            report_signal.release();
          },
      .resolve_peer = [&](std::string_view /*text*/) { return Addresses{first, second}; },
      .probe_addresses =
          [&](const Addresses& addresses, const ProbeOptions& /*options*/) {
            const size_t index = std::min(probe_count++, responding_addresses.size() - 1);
            const auto address = std::ranges::find_first_of(addresses, responding_addresses[index]);
            return address == addresses.end() ? std::nullopt : std::optional(*address);
          },
      .retry_interval = 1ms,
  });
  resolver.set_peers({"peer.test:1"});
  for (int count = 0; count < 3; ++count) report_signal.acquire();
  EXPECT_EQ(reports, (decltype(reports){{0, {first}}, {2, {second}}, {6, {first}}}));
}

}  // namespace
}  // namespace rankcast
