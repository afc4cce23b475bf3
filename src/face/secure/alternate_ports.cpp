#include "face/secure/alternate_ports.hpp"

namespace rankcast {
namespace {

// Exceeds any round trip. Each port costs a NAT one entry until its timeout.
constexpr Duration kAlternatePortInterval = 4s;

constexpr uint16_t kListenSocketIndex = 0;

}  // namespace

AlternatePorts::AlternatePort& AlternatePorts::find_or_add_port(FaceId face_id) {
  auto port = std::ranges::find(ports_, face_id, &AlternatePort::face_id);
  if (port == ports_.end()) {  // The socket of a closed face is reused.
    port = std::ranges::find(
        ports_, nullptr, [this](const AlternatePort& other) { return registry_->find_face(other.face_id); });
  }
  AlternatePort& result = port == ports_.end() ? ports_.emplace_back() : *port;
  result.face_id = face_id;
  return result;
}

std::optional<NetworkPath> AlternatePorts::open_path(TimePoint now, Face& face, DatagramSink& sink) {
  if (now < face.first_hello_time + kAlternatePortInterval) return std::nullopt;
  AlternatePort& port = find_or_add_port(face.id);
  if (now < port.open_time + kAlternatePortInterval) return std::nullopt;
  port.open_time = now;
  const auto socket_index = sink.open_alternate_socket(port.socket_index);
  if (!socket_index) return std::nullopt;
  port.socket_index = socket_index;
  face.info.path.socket_index = kListenSocketIndex;
  NetworkPath path = face.info.path;
  path.socket_index = *socket_index;
  return path;
}

void AlternatePorts::handle_challenge(Face& face, const NetworkPath& path) const {
  const auto port = std::ranges::find(ports_, face.id, &AlternatePort::face_id);
  if (port != ports_.end() && port->socket_index == path.socket_index)
    face.info.path.socket_index = path.socket_index;
}

}  // namespace rankcast
