// A simulated network of real origins, routers and clients, with one published content.
#pragma once

#include <gtest/gtest.h>

#include <deque>

#include "client/fetch_node.hpp"
#include "forwarder/router.hpp"
#include "origin/origin_node.hpp"
#include "testbed/disk/simulated_file_system.hpp"
#include "testbed/network/network.hpp"
#include "testbed/workload/corrupting_source.hpp"

namespace rankcast {

inline constexpr const char* kContentName = "/test/patch";
inline const testbed::LinkParameters kBackboneLink = testbed::make_symmetric_link(1000, 10ms);
inline const testbed::LinkParameters kAccessLink = testbed::make_symmetric_link(50, 20ms);

struct Uplink {
  testbed::HostId host{};
  testbed::LinkParameters parameters = kBackboneLink;
};

/// Drives all workers of a router as one Node, and steers datagrams as the kernel does.
struct TestRouter final : Node {
  void handle_datagram(TimePoint now, const NetworkPath& path, ByteSpan datagram) override;
  TimePoint poll(TimePoint now, DatagramSink& sink) override;

  /// Sums the metric over all workers.
  [[nodiscard]] double get_metric(std::string_view name,
                                  const std::map<std::string, std::string>& labels = {}) const;
  [[nodiscard]] double get_drop_count(const std::string& reason) const {
    return get_metric("rankcast_drops_total", {{"reason", reason}});
  }

  testbed::HostId host{};
  std::vector<testbed::LinkId> links;
  RouterOptions options;
  std::unique_ptr<Router> router;
  bool is_woken = false;
};

struct TestClient {
  std::vector<testbed::LinkId> links;
  std::unique_ptr<CallbackOutput> output;
  std::unique_ptr<FetchNode> node;
};

/// A face that sends the Interests of a test and records the outcome of each.
class ProbeNode final : public Node, private SliceHandler, private FaceListener {
 public:
  struct Request {
    RequestId request_id{};
    size_t verified_slice_count = 0;
    size_t recoded_slice_count = 0;
    std::optional<NackReason> nack_reason;
  };

  ProbeNode(const FaceTableOptions& options, const NetworkPath& path);

  /// Requests `piece_count` slices of every stripe.
  const Request& send_interest(Interest interest, uint8_t piece_count = kGenerationSize);
  void cancel_request(const Request& request) { faces_.cancel_request(face_id_, request.request_id); }
  void close_face() { faces_.close_face(face_id_); }

  /// Asks as a console of release 0.4.0 does. The answer sets `read_position`.
  void request_read_position(const GenerationKey& start);
  void report_mismatch(const GenerationKey& key);
  void limit_rate(double rate_pps) { faces_.set_receive_rate_limit(face_id_, rate_pps); }

  void handle_datagram(TimePoint now, const NetworkPath& path, ByteSpan datagram) override {
    faces_.handle_datagram(now, path, datagram);
  }
  TimePoint poll(TimePoint now, DatagramSink& sink) override { return faces_.poll(now, sink); }

  std::optional<GenerationKey> read_position;

 private:
  void handle_message(TimePoint now, FaceId face_id, MessageChannel channel, ByteSpan message) override;
  void handle_slice(TimePoint now, uint64_t tag, const ReceivedSlice& slice) override;
  void handle_late_slice(FaceId /*face_id*/) override {}
  void handle_request_waiting(TimePoint /*now*/, uint64_t /*tag*/) override {}
  void handle_request_ready(TimePoint /*now*/, uint64_t /*tag*/) override {}
  void handle_nack(TimePoint /*now*/, uint64_t tag, const Nack& nack) override {
    requests_[tag].nack_reason = nack.reason;
  }

  FaceTable faces_;
  FaceId face_id_;
  std::deque<Request> requests_;
};

class RouterNetworkTest : public testing::Test {
 public:
  /// Starts an origin that holds a content of `generation_count` whole generations, and sets `manifest`.
  testbed::HostId add_origin(size_t generation_count, const std::string& name = kContentName);

  /// Starts an origin that holds one content per name, each one generation larger than the previous one.
  testbed::HostId add_origin(size_t generation_count, std::span<const std::string> names);
  TestRouter& add_router(const std::vector<Uplink>& uplinks, const RouterOptions& options = {});
  TestClient& add_client(const std::vector<Uplink>& uplinks, const std::string& name = kContentName);

  /// Runs the network until the probe is connected and the routes have converged.
  ProbeNode& add_probe(const TestRouter& router, Role role = Role::kClient);

  /// Like add_probe(), for `count` clients that have one IP address.
  std::vector<ProbeNode*> add_probes_behind_nat(const TestRouter& router, size_t count);
  void restart_router(TestRouter& router);
  void restart_router(TestRouter& router, const TrustStore& trust_store);

  /// Returns a trust store that limits the publisher's key to `name_prefix`.
  [[nodiscard]] TrustStore make_trust_store(const std::string& name_prefix) const;

  /// Returns the options of a router that corrupts slices with `corruption.probability`.
  RouterOptions make_corrupting_options();

  /// Runs until every client has a result, and expects that each has received the correct bytes.
  void complete_fetches(Duration timeout = 60s);
  FaceTableOptions make_face_options(Role role);

  [[nodiscard]] GenerationKey get_key(GenerationIndex index) const { return {manifest.content_id, index}; }

  /// Returns the IP bytes delivered on the downlinks of `links`, divided by the content size.
  double count_copies(const std::vector<testbed::LinkId>& links);

  testbed::CorruptionControl corruption{.probability = 1};
  testbed::Network network;
  testbed::SimulatedFileSystem router_disk;
  Manifest manifest;

 private:
  PrivateKey private_key_{{1}};
  NetworkKey network_key_{{2}};
  SecureRandom random_{{3}};
  std::shared_ptr<TrustStore> trust_store_ = std::make_shared<TrustStore>();
  std::deque<testbed::SimulatedFileSystem> origin_disks_;
  std::vector<std::unique_ptr<OriginNode>> origins_;
  std::deque<TestRouter> routers_;
  std::deque<TestClient> clients_;
  std::deque<ProbeNode> probes_;
};

double get_rank_waste(const TestClient& client);

}  // namespace rankcast
