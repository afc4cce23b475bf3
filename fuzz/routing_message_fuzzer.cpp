// The input is a sequence of size-prefixed routing messages. Accepted messages must round-trip, and a router
// sends each of them to its neighbors, an origin and another router, in a virtual network.
#include <spdlog/spdlog.h>

#include "names/catalog_messages.hpp"
#include "testbed/routing_network/routing_network.hpp"

namespace rankcast::testbed {
namespace {

std::vector<ByteSpan> find_valid_messages(ByteSpan input) {
  std::vector<ByteSpan> messages;
  for (ByteReader reader(input); reader.get_remaining_size() > 0;) {
    const size_t size_bytes = reader.read_integer<uint16_t>();
    const ByteSpan bytes = reader.read_bytes(std::min(size_bytes, reader.get_remaining_size()));
    if (const std::optional<RoutingMessage> message = parse_routing_message(bytes)) {
      RANKCAST_ASSERT(parse_routing_message(encode_routing_message(*message)) == message);
      messages.push_back(bytes);
    }
  }
  return messages;
}

void deliver_messages(const std::vector<ByteSpan>& messages) {
  static const RecordPointer kPublication = RoutingNetwork::make_publication("/a", "");
  RoutingNetwork network;
  const HostId origin = network.add_origin();
  const HostId sender = network.add_router();
  network.connect_nodes(sender, origin);
  network.connect_nodes(network.add_router(), sender);
  network.announce_record(origin, kPublication);
  network.run_for(100ms);
  FaceTable& faces = network.get_node(sender).faces;
  for (const ByteSpan message : messages) {
    for (const FaceId face_id : faces.list_faces())
      faces.send_message(face_id, MessageChannel::kRouting, message);
    network.run_for(30ms);
  }
  RANKCAST_ASSERT(network.get_busy_loop_count() == 0);
}

}  // namespace
}  // namespace rankcast::testbed

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  spdlog::set_level(spdlog::level::off);
  const auto messages = rankcast::testbed::find_valid_messages({data, size});
  if (!messages.empty()) rankcast::testbed::deliver_messages(messages);
  return 0;
}
