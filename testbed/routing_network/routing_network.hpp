// A virtual network of nodes that run only faces and routing, for the routing tests and benchmark.
#pragma once

#include "base/random.hpp"
#include "control_plane/routing_agent.hpp"
#include "testbed/network/network.hpp"
#include "testbed/network/simulated_identity.hpp"

namespace rankcast::testbed {

class RoutingNode final : public Node, public RoutingDelegate {
 public:
  RoutingNode(FaceTableOptions options, TrustStore trust_store)
      : faces(std::move(options)), agent(faces, *this, std::move(trust_store)) {}

  void handle_datagram(TimePoint now, const NetworkPath& path, ByteSpan datagram) override {
    faces.handle_datagram(now, path, datagram);
  }
  TimePoint poll(TimePoint now, DatagramSink& sink) override {
    return std::min({agent.poll(now), faces.poll(now, sink)});
  }

  void handle_routes_changed(TimePoint /*now*/) override { ++route_change_count; }
  void handle_record(TimePoint /*now*/, const RecordPointer& record) override { last_record = record; }
  void handle_reported_record(const RecordPointer& record) override { reported_record = record; }
  void handle_content_revoked(TimePoint /*now*/, const ContentId& content_id) override {
    revoked_contents.push_back(content_id);
  }

  /// Returns the sum of the agent's metrics with this name.
  [[nodiscard]] double get_metric(std::string_view name) const;

  FaceTable faces;
  RoutingAgent agent;
  size_t route_change_count = 0;
  RecordPointer last_record;
  RecordPointer reported_record;
  std::vector<ContentId> revoked_contents;
};

class RoutingNetwork : public Network {
 public:
  static constexpr PrivateKey kPublisherKey{{1}};
  static constexpr NetworkKey kNetworkKey{{2}};

  explicit RoutingNetwork(const NetworkOptions& options = {}) : Network(options), random_(options.seed) {}

  /// Trusts kPublisherKey.
  static TrustStore make_trust_store();
  static RecordPointer make_publication(const std::string& name, std::string_view content,
                                        uint64_t sequence_number = 1,
                                        const PrivateKey& private_key = kPublisherKey);
  static RecordPointer make_withdrawal(const std::string& name, uint64_t sequence_number = 2,
                                       const PrivateKey& private_key = kPublisherKey);

  /// Adds `record` to the log of `origin`, which holds the content of a manifest.
  void announce_record(HostId origin, const RecordPointer& record);

  FaceTableOptions make_face_options(Role role, std::string_view name = kSelfEnrolledName);

  /// Returns the name in the host's certificate.
  static std::string get_node_name(HostId host) {
    return fmt::format("node-{}", static_cast<uint32_t>(host));
  }

  HostId add_router();

  /// The origin claims to have caught up.
  HostId add_origin(uint16_t origin_count = 0);

  /// Adds a link, and makes `upstream` a configured peer of `downstream`.
  LinkId connect_nodes(HostId downstream, HostId upstream,
                       const LinkParameters& parameters = make_symmetric_link(1000, 20ms));

  /// Replaces the node by one without state. An origin keeps its store ID, but announces nothing.
  void restart_node(HostId host);

  RoutingNode& get_node(HostId host) { return *hosts_.at(host).node; }
  RoutingAgent& get_agent(HostId host) { return get_node(host).agent; }

  /// Returns the neighbors on the route of `host` to the content, in ascending order.
  std::vector<HostId> list_next_hops(HostId host, const ContentId& content_id);

 private:
  struct Host {
    std::optional<OriginDescription> origin;
    std::vector<SocketAddress> peers;
    std::unique_ptr<RoutingNode> node;
  };

  HostId add_node(std::optional<OriginDescription> origin);

  Random random_;
  std::map<HostId, Host> hosts_;
  std::map<SocketAddress, HostId> hosts_by_address_;
};

}  // namespace rankcast::testbed
