// Requests leave a neighbor whose link passes Control packets, but few or no Data packets.
#include "tests/forwarder/router_network.hpp"

namespace rankcast {
namespace {

using testbed::make_symmetric_link;

/// The parameter is the time between two large packets that the link still passes.
class ImpairedLinkTest : public RouterNetworkTest, public testing::WithParamInterface<Duration> {
 public:
  void impair_link(testbed::LinkId link) {
    network.set_packet_filter([link, pass_time = TimePoint()](const testbed::SentPacket& packet) mutable {
      if (packet.link != link || !is_data_packet(packet.datagram)) return true;
      if (packet.time < pass_time) return false;
      pass_time = packet.time + GetParam();
      return true;
    });
  }
};

INSTANTIATE_TEST_SUITE_P(Intervals, ImpairedLinkTest, testing::Values(1h, 100ms, 20ms));

TEST_P(ImpairedLinkTest, GenerationsLeaveTheirOwner) {
  const Uplink origin{add_origin(40), make_symmetric_link(40, 10ms)};
  const TestRouter& peer = add_router({origin});
  const TestRouter& edge = add_router({origin, {peer.host, make_symmetric_link(20, 10ms)}});
  add_client({{edge.host, kAccessLink}});
  network.run_for(700ms);
  impair_link(edge.links[1]);
  complete_fetches(3500ms);  // The uplink needs 2.2 s for the whole content.
}

TEST_P(ImpairedLinkTest, GenerationsLeaveAParent) {
  const testbed::HostId origin = add_origin(40);
  const testbed::LinkParameters link = make_symmetric_link(200, 20ms);
  const TestRouter& edge =
      add_router({{add_router({{origin}}).host, link}, {add_router({{origin}}).host, link}});
  ProbeNode& probe = add_probe(edge);
  std::vector<const ProbeNode::Request*> requests;
  for (GenerationIndex index = 0; index < 40; ++index) {
    if (index == 20) impair_link(edge.links[0]);
    requests.push_back(&probe.send_interest({get_key(index)}));
    network.run_for(20ms);
  }
  network.run_for(1500ms);
  for (const ProbeNode::Request* request : requests)
    ASSERT_EQ(request->verified_slice_count, kGenerationSize * kStripeCount);
}

TEST_P(ImpairedLinkTest, GenerationsMoveToAParentWhoseWindowIsFull) {
  const testbed::HostId origin = add_origin(200);
  const testbed::LinkParameters link = make_symmetric_link(40, 20ms);
  const TestRouter& edge =
      add_router({{add_router({{origin}}).host, link}, {add_router({{origin}}).host, link}});
  ProbeNode& probe = add_probe(edge);
  std::vector<const ProbeNode::Request*> requests;
  requests.reserve(200);
  for (GenerationIndex index = 0; index < 200; ++index)
    requests.push_back(&probe.send_interest({get_key(index)}));
  network.run_for(1s);
  impair_link(edge.links[0]);
  network.run_for(3s);  // The other link needs 9 s for the rest.
  for (const ProbeNode::Request* request : std::span(requests).first(50))
    ASSERT_EQ(request->verified_slice_count, kGenerationSize * kStripeCount);
}

TEST_F(RouterNetworkTest, ParentThatMissesLargeControlPacketsIsReplaced) {
  const testbed::HostId origin = add_origin(100);
  const TestRouter& near_parent = add_router({{origin}});
  const TestRouter& edge =
      add_router({{near_parent.host}, {add_router({{add_router({{origin}}).host}}).host}});
  ProbeNode& probe = add_probe(edge);
  network.set_packet_filter([&](const testbed::SentPacket& packet) {
    return packet.link != edge.links[0] || packet.source != edge.host || packet.datagram.size() < 900;
  });
  std::vector<const ProbeNode::Request*> requests;
  requests.reserve(100);
  network.pause_node(edge.host);
  for (GenerationIndex index = 0; index < 100; ++index)
    requests.push_back(&probe.send_interest({.key = get_key(index), .is_urgent = true}));
  network.run_for(50ms);
  network.resume_node(edge.host);
  network.run_for(4s);
  for (const ProbeNode::Request* request : requests)
    ASSERT_EQ(request->verified_slice_count, kGenerationSize * kStripeCount);
}

}  // namespace
}  // namespace rankcast
