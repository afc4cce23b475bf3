#include "tests/forwarder/router_network.hpp"

#include "coding/generation.hpp"
#include "testbed/import/store_import.hpp"
#include "testbed/scenario/scenario.hpp"
#include "wire/key_message.hpp"

namespace rankcast {

void TestRouter::handle_datagram(TimePoint now, const NetworkPath& path, ByteSpan datagram) {
  router->get_worker(datagram[kSteeringByteOffset] % options.worker_count)
      .handle_datagram(now, path, datagram);
}

TimePoint TestRouter::poll(TimePoint now, DatagramSink& sink) {
  is_woken = false;
  TimePoint deadline = kNoDeadline;
  for (size_t index = 0; index < options.worker_count; ++index) {
    deadline = std::min(deadline, router->get_worker(index).poll(now, sink));
  }
  return is_woken ? now : deadline;
}

double TestRouter::get_metric(std::string_view name, const std::map<std::string, std::string>& labels) const {
  MetricList list;
  for (size_t index = 0; index < options.worker_count; ++index)
    router->get_worker(index).collect_metrics(list);
  std::erase_if(list.metrics,
                [&](const Metric& metric) { return metric.name != name || metric.labels != labels; });
  EXPECT_FALSE(list.metrics.empty()) << "no metric named " << name;
  double sum = 0;
  for (const Metric& metric : list.metrics) sum += metric.value;
  return sum;
}

ProbeNode::ProbeNode(const FaceTableOptions& options, const NetworkPath& path)
    : faces_(options), face_id_(faces_.open_face(path)) {
  faces_.set_slice_handler(*this);
  faces_.add_listener(*this);
}

const ProbeNode::Request& ProbeNode::send_interest(Interest interest, uint8_t piece_count) {
  interest.counts.fill(piece_count);
  return requests_.emplace_back(Request{faces_.send_interest(face_id_, interest, requests_.size()).value()});
}

void ProbeNode::request_read_position(const GenerationKey& start) {
  faces_.send_message(face_id_, MessageChannel::kReadPosition, encode_key_message(start));
}

void ProbeNode::handle_message(TimePoint /*now*/, FaceId /*face_id*/, MessageChannel channel,
                               ByteSpan message) {
  if (channel == MessageChannel::kReadPosition) read_position = parse_key_message(message);
}

void ProbeNode::report_mismatch(const GenerationKey& key) {
  faces_.send_message(face_id_, MessageChannel::kIntegrity, encode_key_message(key));
}

void ProbeNode::handle_slice(TimePoint /*now*/, uint64_t tag, const ReceivedSlice& slice) {
  ++(slice.coefficients.empty() ? requests_[tag].verified_slice_count : requests_[tag].recoded_slice_count);
}

FaceTableOptions RouterNetworkTest::make_face_options(Role role) {
  return {.role = role,
          .node_id = NodeId{random_.generate_integer()},
          .identity = enroll_self(network_key_, role),
          .random_seed = random_.generate_digest()};
}

testbed::HostId RouterNetworkTest::add_origin(size_t generation_count, const std::string& name) {
  return add_origin(generation_count, std::span(&name, 1));
}

testbed::HostId RouterNetworkTest::add_origin(size_t generation_count, std::span<const std::string> names) {
  trust_store_->add_key(derive_public_key(private_key_));
  testbed::SimulatedFileSystem& disk = origin_disks_.emplace_back();
  std::vector<ImportRequest> requests;
  for (const std::string& name : names) {
    requests.push_back({.name = name,
                        .size_bytes = (generation_count + requests.size()) * kGenerationBytes,
                        .read_content = [](uint64_t offset, MutableByteSpan destination) {
                          testbed::generate_object_bytes({}, offset, destination);
                        }});
  }
  const ImportTarget target{&disk, "/store", random_.generate_digest()};
  manifest = import_contents(requests, {&target, 1}, private_key_).value().front();
  const testbed::HostId host = network.add_host();
  const OriginOptions options{.faces = make_face_options(Role::kOrigin),
                              .trust_store = *trust_store_,
                              .store_directory = "/store",
                              .origin_count = 1};
  network.start_node(
      host, *origins_.emplace_back(OriginNode::open(options, disk, network.get_executor(host)).value()));
  return host;
}

TestRouter& RouterNetworkTest::add_router(const std::vector<Uplink>& uplinks, const RouterOptions& options) {
  TestRouter& router = routers_.emplace_back();
  router.host = network.add_host();
  router.options = options;
  router.options.wake_worker = [&router](size_t) { router.is_woken = true; };
  if (router.options.disk_cache) {
    router.options.disk_cache->file_system = &router_disk;
    router.options.disk_cache->executor = &network.get_executor(router.host);
  }
  for (const Uplink& uplink : uplinks)
    router.links.push_back(network.add_link(router.host, uplink.host, uplink.parameters));
  restart_router(router);
  return router;
}

TrustStore RouterNetworkTest::make_trust_store(const std::string& name_prefix) const {
  TrustStore trust_store;
  trust_store.add_key(derive_public_key(private_key_), name_prefix);
  return trust_store;
}

void RouterNetworkTest::restart_router(TestRouter& router) { restart_router(router, *trust_store_); }

void RouterNetworkTest::restart_router(TestRouter& router, const TrustStore& trust_store) {
  if (router.router) network.stop_node(router.host);
  router.router.reset();
  const FaceTableOptions previous = router.options.faces;
  router.options.faces = make_face_options(Role::kRouter);
  router.options.faces.hooks = previous.hooks;
  router.options.faces.member_id = previous.member_id;
  router.router = Router::create(router.options, trust_store).value();
  std::vector<SocketAddress> peers(router.links.size());
  std::ranges::transform(router.links, peers.begin(),
                         [&](testbed::LinkId link) { return network.get_uplink_path(link).remote; });
  router.router->set_peers(peers);
  network.start_node(router.host, router);
}

TestClient& RouterNetworkTest::add_client(const std::vector<Uplink>& uplinks, const std::string& name) {
  if (clients_.empty()) network.run_for(2s);
  TestClient& client = clients_.emplace_back();
  const testbed::HostId host = network.add_host();
  FetchOptions options{.faces = make_face_options(Role::kClient), .name = name, .trust_store = trust_store_};
  for (const Uplink& uplink : uplinks) {
    client.links.push_back(
        network.add_link(host, uplink.host, uplink.parameters, static_cast<uint16_t>(client.links.size())));
    options.paths.push_back({.routers = {network.get_uplink_path(client.links.back())}});
  }
  client.output = std::make_unique<CallbackOutput>([](GenerationIndex index, const Generation& generation) {
    EXPECT_TRUE(testbed::matches_object_bytes({.size_bytes = INT64_MAX}, index * kGenerationBytes,
                                              generation.get_bytes()));
  });
  client.node = std::make_unique<FetchNode>(options, *client.output);
  network.start_node(host, *client.node);
  return client;
}

ProbeNode& RouterNetworkTest::add_probe(const TestRouter& router, Role role) {
  const testbed::HostId host = network.add_host();
  const testbed::LinkId link = network.add_link(host, router.host, kBackboneLink);
  ProbeNode& probe = probes_.emplace_back(make_face_options(role), network.get_uplink_path(link));
  network.start_node(host, probe);
  network.run_for(1s);
  return probe;
}

std::vector<ProbeNode*> RouterNetworkTest::add_probes_behind_nat(const TestRouter& router, size_t count) {
  std::vector<ProbeNode*> probes;
  std::vector<testbed::LinkId> links;
  while (probes.size() < count) {
    const testbed::HostId host = network.add_host();
    links.push_back(network.add_link(host, router.host, kBackboneLink));
    probes.push_back(
        &probes_.emplace_back(make_face_options(Role::kClient), network.get_uplink_path(links.back())));
    network.start_node(host, *probes.back());
  }
  network.share_public_address(links);
  network.run_for(1s);
  return probes;
}

RouterOptions RouterNetworkTest::make_corrupting_options() {
  RouterOptions options;
  options.faces.hooks.wrap_source = [this](std::shared_ptr<const SliceSource> source) {
    return testbed::make_corrupting_source(std::move(source), corruption);
  };
  return options;
}

void RouterNetworkTest::complete_fetches(Duration timeout) {
  const auto has_result = [](const TestClient& client) { return client.node->get_result().has_value(); };
  ASSERT_TRUE(network.run_until([&] { return std::ranges::all_of(clients_, has_result); }, timeout));
  for (const TestClient& client : clients_) {
    ASSERT_TRUE(*client.node->get_result()) << client.node->get_result()->error().message;
    EXPECT_EQ(client.node->get_progress().verified_bytes, client.node->get_manifest()->size_bytes);
  }
  EXPECT_EQ(network.get_busy_loop_count(), 0);
}

double RouterNetworkTest::count_copies(const std::vector<testbed::LinkId>& links) {
  uint64_t ip_bytes = 0;
  for (const testbed::LinkId link : links) {
    ip_bytes += network.get_link_model(link, testbed::Direction::kDownlink).get_counters().bytes_delivered;
  }
  return static_cast<double>(ip_bytes) / static_cast<double>(manifest.size_bytes);
}

double get_rank_waste(const TestClient& client) {
  const ConsumerCounters& counters = client.node->get_counters();
  return static_cast<double>(counters.slices_non_innovative) / static_cast<double>(counters.slices_received);
}

}  // namespace rankcast
