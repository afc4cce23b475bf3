#include "tests/origin/origin_cluster.hpp"

#include <spdlog/cfg/env.h>
#include <spdlog/spdlog.h>

#include <set>

#include "client/fetch_node.hpp"
#include "coding/generation.hpp"
#include "store/record_files.hpp"
#include "testbed/network/simulated_identity.hpp"

namespace rankcast::testbed {
namespace {

constexpr Duration kOperationTimeout = 10s;

}  // namespace

uint64_t get_environment_integer(const char* variable_name, uint64_t default_value) {
  const char* text = std::getenv(variable_name);
  return text == nullptr ? default_value : std::stoull(text);
}

Bytes make_content(size_t size_bytes, uint64_t seed) {
  Bytes content(size_bytes);
  std::ranges::generate(content, Random(seed));
  return content;
}

TrustStore make_trust_store(const PrivateKey& private_key) {
  TrustStore trust_store;
  trust_store.add_key(derive_public_key(private_key));
  return trust_store;
}

OriginCluster::OriginCluster(size_t origin_count, uint64_t seed, LinkParameters link,
                             Cryptography cryptography)
    : network_({.seed = seed}),
      link_(std::move(link)),
      cryptography_(cryptography),
      random_(compute_sha256(as_byte_span(std::to_string(seed)))) {
  spdlog::set_level(spdlog::level::off);
  spdlog::cfg::load_env_levels();
  OriginIndexes earlier_indexes;
  for (size_t index = 0; index < origin_count; ++index) {
    origins_.push_back({.host = add_host(earlier_indexes),
                        .options = {.trust_store = make_trust_store(),
                                    .store_directory = kStoreDirectory,
                                    .origin_count = static_cast<uint16_t>(origin_count)}});
    for (const OriginEndpoint& endpoint : get_endpoints(earlier_indexes))
      origins_.back().options.peers.push_back(endpoint.address);
    earlier_indexes.push_back(index);
    restart_origin(index);
  }
}

HostId OriginCluster::add_host(const OriginIndexes& indexes) {
  const HostId host = network_.add_host();
  for (const size_t index : std::set(indexes.begin(), indexes.end()))
    network_.add_link(host, origins_.at(index).host, link_);
  return host;
}

FaceTableOptions OriginCluster::make_face_options(Role role) {
  return {.role = role,
          .node_id = NodeId{random_.generate_integer()},
          .identity = cryptography_ == Cryptography::kReal ? enroll_self(kTestNetworkKey, role)
                                                           : make_simulated_identity(kTestNetworkKey, role),
          .random_seed = random_.generate_digest()};
}

std::vector<OriginEndpoint> OriginCluster::get_endpoints(const OriginIndexes& indexes) const {
  std::vector<OriginEndpoint> endpoints;
  endpoints.reserve(indexes.size());
  for (const size_t index : indexes) endpoints.push_back({network_.get_address(origins_.at(index).host)});
  return endpoints;
}

void OriginCluster::stop_origin(size_t index) {
  TestOrigin& origin = get_origin(index);
  network_.stop_node(origin.host);
  origin.node.reset();
}

void OriginCluster::restart_origin(size_t index) {
  stop_origin(index);
  TestOrigin& origin = get_origin(index);
  origin.options.faces = make_face_options(Role::kOrigin);
  origin.node = OriginNode::open(origin.options, origin.disk, network_.get_executor(origin.host)).value();
  network_.start_node(origin.host, *origin.node);
}

void OriginCluster::fail_record_writes(size_t index, const std::string& extension) {
  get_origin(index).disk.set_fault_injector(
      [extension](DiskOperation operation, const std::filesystem::path& path) {
        return operation == DiskOperation::kRename && path.extension() == extension ? DiskFault::kIoError
                                                                                    : DiskFault::kNone;
      });
}

void OriginCluster::wipe_origin(size_t index) {
  stop_origin(index);
  get_origin(index).disk = {};
  restart_origin(index);
}

void OriginCluster::enable_witnesses() {
  for (size_t index = 0; index < origins_.size(); ++index) {
    origins_[index].options.witness_directory = "/";
    restart_origin(index);
    ASSERT_TRUE(wait_until_voting(index));
    network_.run_for(1s);
  }
}

void OriginCluster::isolate_origins() {
  for (size_t index = 0; index < origins_.size(); ++index) {
    origins_[index].options.peers.clear();
    restart_origin(index);
  }
}

double OriginCluster::get_metric(size_t index, const std::string& name,
                                 const std::string& label_value) const {
  MetricList list;
  origins_.at(index).node->collect_metrics(list);
  for (const Metric& metric : list.metrics) {
    if (metric.name == name && (metric.labels.empty() || metric.labels.begin()->second == label_value))
      return metric.value;
  }
  ADD_FAILURE() << "no metric " << name << " " << label_value;
  return 0;
}

uint64_t OriginCluster::get_stored_bytes(size_t index) const {
  const uint64_t used_bytes = origins_.at(index).disk.get_used_bytes();
  return used_bytes - std::min(used_bytes, kSpareFileCount * kSpareFileBytes);
}

bool OriginCluster::wait_until_voting(size_t index) {
  return wait_until([&] { return get_metric(index, "rankcast_origin_voting") > 0; });
}

void OriginCluster::corrupt_file(size_t index, const std::filesystem::path& path, uint64_t offset) {
  Bytes bytes = get_origin(index).disk.read_file(path).value();
  bytes.at(offset) ^= 1;
  ASSERT_THAT(get_origin(index).disk.write_file(path, bytes), is_success());
}

TestPublisher& OriginCluster::add_publisher(ByteSpan content, const OriginIndexes& indexes,
                                            const std::string& name) {
  publishers_.push_back({.host = add_host(indexes),
                         .options = {.faces = make_face_options(Role::kPublisher),
                                     .origins = get_endpoints(indexes),
                                     .source_path = kSourcePath,
                                     .name = name,
                                     .timestamp = get_timestamp(),
                                     .private_key = kTestPrivateKey,
                                     .timeout = kOperationTimeout}});
  EXPECT_THAT(publishers_.back().disk.write_file(kSourcePath, content), is_success());
  return publishers_.back();
}

TestPublisher& OriginCluster::start_publisher(TestPublisher& publisher) {
  publisher.node = std::make_unique<PublisherNode>(publisher.options, publisher.disk,
                                                   network_.get_executor(publisher.host));
  network_.start_node(publisher.host, *publisher.node);
  return publisher;
}

Result<Manifest> OriginCluster::finish_publish(TestPublisher& publisher) {
  if (!publisher.node) start_publisher(publisher);
  wait_until([&] { return publisher.node->get_result().has_value(); }, 10min);
  network_.stop_node(publisher.host);
  EXPECT_EQ(network_.get_busy_loop_count(), 0);
  return publisher.node->get_result().value();
}

Result<Manifest> OriginCluster::publish_content(ByteSpan content, const OriginIndexes& indexes,
                                                const std::string& name) {
  return finish_publish(add_publisher(content, indexes, name));
}

template <class CommandNode>
auto OriginCluster::run_command(CommandNode& node, const OriginIndexes& indexes) {
  const HostId host = add_host(indexes);
  network_.start_node(host, node);
  wait_until([&] { return node.get_result().has_value(); });
  network_.stop_node(host);
  return node.get_result().value();
}

Result<RecordSet> OriginCluster::change_name(const NameChangeRequest& request, const OriginIndexes& indexes) {
  NameChangeNode node(
      {make_face_options(Role::kPublisher), get_endpoints(indexes), request, kOperationTimeout});
  return run_command(node, indexes);
}

Result<> OriginCluster::unpublish_name(const ContentReference& reference, const OriginIndexes& indexes,
                                       const PrivateKey& private_key) {
  RANKCAST_RETURN_IF_ERROR(
      change_name(make_unpublish_request(reference, get_timestamp(), private_key), indexes));
  return {};
}

Result<std::optional<RecoveryPlan>> OriginCluster::recover_history(const OriginIndexes& indexes,
                                                                   RecoveryOptions options) {
  options.faces = make_face_options(Role::kPublisher);
  options.origins = get_endpoints(indexes);
  options.timeout = kOperationTimeout;
  if (options.private_keys.empty()) options.private_keys = {kTestPrivateKey};
  RecoveryNode node(std::move(options));
  return run_command(node, indexes);
}

Result<OriginReplies> OriginCluster::send_store_request(size_t index, const PublishMessage& request) {
  StoreRequestNode node(
      {make_face_options(Role::kPublisher), get_endpoints({index}), request, kOperationTimeout});
  return run_command(node, {index}).map([&] { return node.get_origins().get_sessions().front().replies; });
}

Result<PurgeReport> OriginCluster::purge_uploads(size_t index, const PurgeRequest& request) {
  return send_store_request(index, request).map([](const OriginReplies& replies) {
    return replies.purge_report;
  });
}

std::unique_ptr<Router> OriginCluster::start_router(HostId host, const OriginIndexes& indexes,
                                                    const TrustStore& trust_store) {
  auto router = Router::create({.faces = make_face_options(Role::kRouter)}, trust_store).value();
  std::vector<SocketAddress> peers;
  std::ranges::transform(get_endpoints(indexes), std::back_inserter(peers), &OriginEndpoint::address);
  router->set_peers(peers);
  network_.start_node(host, router->get_worker(0));
  return router;
}

Result<Bytes> OriginCluster::fetch_content(const OriginIndexes& indexes, const std::string& name) {
  const TrustStore trust_store = get_origin(indexes.front()).options.trust_store;
  const HostId router_host = add_host(indexes);
  const auto router = start_router(router_host, indexes, trust_store);

  Bytes content;
  CallbackOutput output([&](GenerationIndex index, const Generation& generation) {
    content.resize(std::max(content.size(), (index * kGenerationBytes) + generation.get_size()));
    std::ranges::copy(generation.get_bytes(), content.begin() + (index * kGenerationBytes));
  });
  const HostId client_host = network_.add_host();
  const LinkId link = network_.add_link(client_host, router_host, link_);
  FetchNode client({.faces = make_face_options(Role::kClient),
                    .name = name,
                    .trust_store = std::make_shared<TrustStore>(trust_store),
                    .paths = {{.routers = {network_.get_uplink_path(link)}}},
                    .timeout = kOperationTimeout},
                   output);
  network_.start_node(client_host, client);
  wait_until([&] { return client.get_result().has_value(); }, 10min);
  network_.stop_node(client_host);
  router->get_worker(0).shut_down();
  network_.run_for(10ms);
  network_.stop_node(router_host);
  return client.get_result().value().map([&] { return content; });
}

testing::AssertionResult OriginCluster::serves_content(const OriginIndexes& indexes, const Bytes& expected,
                                                       const std::string& name) {
  const Result<Bytes> fetched = fetch_content(indexes, name);
  if (!fetched) return testing::AssertionFailure() << fetched.error().message;
  EXPECT_TRUE(*fetched == expected) << "the fetch succeeded with different bytes";
  return testing::AssertionResult(*fetched == expected);
}

bool OriginCluster::wait_until_held(size_t index, const Manifest& manifest, Duration timeout) {
  return wait_until([&] { return get_origin(index).node->holds_content(manifest.content_id); }, timeout);
}

bool OriginCluster::wait_until_stored(const TestPublisher& publisher, uint64_t size_bytes) {
  return wait_until([&] {
    return std::ranges::all_of(publisher.node->get_progress().origins,
                               [&](const OriginStatus& origin) { return origin.stored_bytes >= size_bytes; });
  });
}

}  // namespace rankcast::testbed
