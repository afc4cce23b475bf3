#include "testbed/harness/cache_warming.hpp"

#include <netinet/in.h>

#include "config/key_files.hpp"
#include "io/event_loop.hpp"
#include "io/system.hpp"
#include "testbed/workload/cache_warmer.hpp"

namespace rankcast::testbed {

void load_warm_contents(const RunContext& context, const std::set<size_t>& host_indices, TimePoint deadline,
                        const std::function<void()>& handle_events) {
  std::map<size_t, SocketAddress> addresses;
  for (const size_t index : host_indices) addresses[index] = context.get_node_address(index);
  CacheWarmer warmer(context.get_scenario(), addresses, [&] {
    return make_face_options(Role::kPublisher, enroll_self(context.get_keys().network_key, Role::kPublisher));
  });
  EventLoop loop;
  loop.add_socket(
      require_success(UdpSocket::open({.local_address = {IpAddress::from_ipv4(INADDR_LOOPBACK)}})));
  loop.add_periodic_task(100ms, [&](TimePoint /*now*/) { handle_events(); });
  loop.run_node(warmer, [&] { return warmer.is_finished() || get_current_time() > deadline; });
  require_success(warmer.get_result());
  if (!warmer.is_finished()) {
    throw std::runtime_error(
        fmt::format("setup did not finish {}: warm_groups are still loading",
                    context.get_options().shard ? "by --start-time" : "within setup_timeout_s"));
  }
}

}  // namespace rankcast::testbed
