#include "tests/client/fetch_fixture.hpp"

#include "coding/generation.hpp"
#include "testbed/import/store_import.hpp"
#include "testbed/scenario/scenario.hpp"

namespace rankcast {
namespace {

constexpr PrivateKey kPrivateKey{{1}};
constexpr NetworkKey kNetworkKey{{2}};

}  // namespace

FetchFixture::FetchFixture(uint64_t content_size_bytes, PayloadMode payload_mode)
    : network({.seed = get_test_seed(), .payload_mode = payload_mode}), size_bytes_(content_size_bytes) {
  auto trust_store = std::make_shared<TrustStore>();
  trust_store->add_key(derive_public_key(kPrivateKey));
  options = {.faces = {.random_seed = {static_cast<uint8_t>(get_test_seed() - 1)},
                       .hooks = {.payload_mode = payload_mode}},
             .name = "/test/patch",
             .trust_store = trust_store,
             .timeout = 5s};
}

FetchFixture::Server& FetchFixture::add_server(double rate_mbps, Duration rtt, double loss_rate) {
  Server& server = servers_.emplace_back();
  const auto number = static_cast<uint8_t>(servers_.size());
  server.host = network.add_host();
  server.link = network.add_link(client_host, server.host,
                                 testbed::make_symmetric_link(rate_mbps, rtt, loss_rate), number);
  server.path = network.get_uplink_path(server.link);

  const ImportRequest request{"/test/patch", 1, size_bytes_,
                              [](uint64_t offset, MutableByteSpan destination) {
                                testbed::generate_object_bytes({}, offset, destination);
                              }};
  const ImportTarget target{&server.disk, "/store", {number}};
  EXPECT_TRUE(import_contents({&request, 1}, {&target, 1}, kPrivateKey, options.faces.hooks.payload_mode));

  OriginOptions origin_options{.faces = {.role = Role::kOrigin,
                                         .node_id = NodeId{number},
                                         .identity = enroll_self(kNetworkKey, Role::kOrigin),
                                         .random_seed = {number},
                                         .probe_clock = ProbeClock(get_test_clock_offset()),
                                         .hooks = options.faces.hooks},
                               .store_directory = "/store",
                               .origin_count = 1};
  origin_options.cache_size_bytes = 4 * kDefaultWindowLimitBytes;  // A client may occupy a quarter.
  origin_options.faces.client_parameters.accepts_demand = accepts_demand;
  origin_options.trust_store.add_key(derive_public_key(kPrivateKey));
  if (options.faces.hooks.payload_mode == PayloadMode::kIncluded) {
    origin_options.faces.hooks.wrap_source = [&server](std::shared_ptr<const SliceSource> source) {
      if (server.wrap_source) source = server.wrap_source(std::move(source));
      return make_corrupting_source(std::move(source), server.corruption);
    };
  }
  server.origin = OriginNode::open(origin_options, server.disk, network.get_executor(server.host)).value();
  network.start_node(server.host, *server.origin);
  return server;
}

FetchFixture::Server& FetchFixture::add_path(double rate_mbps, Duration rtt, double loss_rate) {
  Server& server = add_server(rate_mbps, rtt, loss_rate);
  options.paths.push_back({.routers = {server.path}});
  return server;
}

void FetchFixture::share_access_link(double rate_mbps) {
  testbed::HopPlan plan;
  for (const Server& server : servers_) {
    plan.routes.push_back({static_cast<uint32_t>(server.link), static_cast<uint32_t>(servers_.size())});
    const auto& parameters =
        network.get_link_model(server.link, testbed::Direction::kDownlink).get_parameters();
    plan.hops.push_back({{parameters, parameters}, plan.hops.size()});
  }
  const testbed::DirectionParameters access{.rate_bps = rate_mbps * 1e6, .buffer = 100ms};
  plan.hops.push_back({{access, access}});
  network.set_hop_plan(std::move(plan));
}

NameRecord FetchFixture::make_record() const {
  return sign_name_record(1, make_omitted_payload_manifest("/test/patch", 1, size_bytes_, kPrivateKey),
                          RecordStage::kCommitted, kPrivateKey);
}

void FetchFixture::start_fetch(FetchOutput* output) {
  ++options.faces.random_seed.back();
  fetch = std::make_unique<FetchNode>(options, output != nullptr ? *output : comparing_output_);
  network.start_node(client_host, *fetch);
}

Result<> FetchFixture::wait_for_result() {
  network.run_until([this] { return fetch->get_result().has_value(); }, 600s);
  Result<> result = fetch->get_result().value();
  assert_for_every_seed(!result || fetch->get_progress().verified_bytes == size_bytes_,
                        "a successful fetch has verified every byte");
  return result;
}

Error FetchFixture::wait_for_error() {
  const Result<> result = wait_for_result();
  EXPECT_FALSE(result);
  return result ? Error{} : result.error();
}

uint64_t FetchFixture::get_sent_bytes(const Server& server, testbed::Direction direction) {
  return network.get_link_model(server.link, direction).get_counters().bytes_sent;
}

std::vector<double> FetchFixture::measure_rates(Duration duration) {
  std::vector<uint64_t> initial_bytes;
  initial_bytes.reserve(servers_.size());
  for (const Server& server : servers_) initial_bytes.push_back(get_sent_bytes(server));
  network.run_for(duration);
  assert_for_every_seed(
      !fetch || fetch->is_cancelled() || fetch->get_result().value_or(Result<>()).has_value(),
      "the fetch has not failed");
  std::vector<double> rates_mbps;
  for (const Server& server : servers_) {
    const uint64_t sent_bytes = get_sent_bytes(server) - initial_bytes[rates_mbps.size()];
    rates_mbps.push_back(static_cast<double>(sent_bytes) * 8e-6 / to_seconds(duration));
  }
  return rates_mbps;
}

void FetchFixture::check_generation(GenerationIndex index, const Generation& generation) {
  if (options.faces.hooks.payload_mode == PayloadMode::kIncluded) {
    ASSERT_TRUE(testbed::matches_object_bytes({.size_bytes = size_bytes_}, index * kGenerationBytes,
                                              generation.get_bytes()));
  }
  const TimePoint now = network.get_time();
  max_progress_gap = std::max(max_progress_gap, now - last_generation_time_.value_or(now));
  last_generation_time_ = now;
}

}  // namespace rankcast
