#include "testbed/workload/cache_warmer.hpp"

namespace rankcast::testbed {

CacheWarmer::CacheWarmer(const Scenario& scenario, const std::map<size_t, SocketAddress>& router_addresses,
                         std::function<FaceTableOptions()> make_face_options)
    : make_face_options_(std::move(make_face_options)) {
  for (const ContentObject& object : scenario.objects) {
    for (const size_t host_index : scenario.contents[object.content_index].warm_host_indices) {
      if (!router_addresses.contains(host_index)) continue;
      RouterJob& job = routers_[router_addresses.at(host_index)];
      job.router_name = scenario.get_host_name(host_index);
      job.object_names.push_back(object.name);
    }
  }
}

void CacheWarmer::handle_datagram(TimePoint now, const NetworkPath& path, ByteSpan datagram) {
  const auto router = routers_.find(path.remote);
  if (router != routers_.end() && router->second.node)
    router->second.node->handle_datagram(now, path, datagram);
}

TimePoint CacheWarmer::poll(TimePoint now, DatagramSink& sink) {
  TimePoint deadline = kNoDeadline;
  for (auto& [address, job] : routers_) deadline = std::min(deadline, poll_router(now, address, job, sink));
  std::erase_if(routers_, [](const auto& router) { return router.second.object_names.empty(); });
  return deadline;
}

TimePoint CacheWarmer::poll_router(TimePoint now, const SocketAddress& address, RouterJob& job,
                                   DatagramSink& sink) {
  for (; !job.object_names.empty() && result_; job.object_names.pop_back(), job.node.reset()) {
    if (!job.node) {
      job.node = std::make_unique<PrefetchNode>(PrefetchOptions{
          .faces = make_face_options_(), .router_address = address, .name = job.object_names.back()});
    }
    const TimePoint deadline = job.node->poll(now, sink);
    const std::optional<Result<>>& result = job.node->get_result();
    if (!result) return deadline;
    if (!*result)
      result_ =
          make_error(result->error().code, "warm_groups: {}: {}", job.router_name, result->error().message);
  }
  return kNoDeadline;
}

}  // namespace rankcast::testbed
