// A test double that has a router's identity. It relays routing messages between one upstream and one
// downstream neighbor, and lets a test change, drop and inject them.
#pragma once

#include "control_plane/routing_agent.hpp"

namespace rankcast::testbed {

class MisbehavingRouter final : public FaceListener {
 public:
  MisbehavingRouter(FaceTableOptions options, const SocketAddress& upstream_address)
      : faces(std::move(options)), upstream_face_id(faces.open_face({.remote = upstream_address})) {
    faces.add_listener(*this);
  }

  void send_message(FaceId face_id, const RoutingMessage& message) {
    faces.send_message(face_id, MessageChannel::kRouting, encode_routing_message(message));
  }

  /// `filter` gets each relayed Message, and returns false to drop it.
  template <class Message>
  void add_filter(std::function<bool(Message&)> filter) {
    filters_.emplace_back([filter = std::move(filter)](RoutingMessage& message) {
      auto* body = std::get_if<Message>(&message);
      return body == nullptr || filter(*body);
    });
  }

  void handle_face_up(TimePoint /*now*/, FaceId face_id) override {
    if (face_id != upstream_face_id) downstream_face_id = face_id;
    relay_messages();
  }

  void handle_message(TimePoint /*now*/, FaceId face_id, MessageChannel channel, ByteSpan bytes) override {
    if (channel != MessageChannel::kRouting) return;
    RoutingMessage& message = queue_.emplace_back(face_id, parse_routing_message(bytes).value()).second;
    if (const auto* credential = std::get_if<OriginCredential>(&message))
      credentials[credential->origin_id] = *credential;
    if (auto* update = std::get_if<RouteUpdate>(&message)) {
      for (RouteAdvertisement& advertisement : update->advertisements)
        advertisement.distance = std::min<int>(advertisement.distance + 1, kInfiniteDistance);
    }
    relay_messages();
  }

  FaceTable faces;
  FaceId upstream_face_id;
  FaceId downstream_face_id{};
  std::map<NodeId, OriginCredential> credentials;

 private:
  void relay_messages() {
    if (downstream_face_id == FaceId{} || faces.find_face(upstream_face_id)->state == FaceState::kConnecting)
      return;
    for (auto& [face_id, message] : std::exchange(queue_, {})) {
      if (std::ranges::all_of(filters_, [&message = message](const auto& filter) { return filter(message); }))
        send_message(face_id == upstream_face_id ? downstream_face_id : upstream_face_id, message);
    }
  }

  std::vector<std::function<bool(RoutingMessage&)>> filters_;
  std::vector<std::pair<FaceId, RoutingMessage>> queue_;
};

}  // namespace rankcast::testbed
