#include "testbed/emulator/link_relay.hpp"

namespace rankcast::testbed {
namespace {

/// Keeps the relay within the usual limit of 1,024 descriptors.
constexpr size_t kMaxSessionCount = 1000;

}  // namespace

LinkRelay::LinkRelay(Reactor& reactor, const LinkRelayOptions& options)
    : reactor_(&reactor),
      server_address_(options.server_address),
      listen_socket_index_(reactor.open_socket(options.listen_address,
                                               std::bind_front(&LinkRelay::receive_from_client, this))),
      downlink_(options.parameters.downlink, 2 * options.seed, chunk_pool_),
      uplink_(options.parameters.uplink, (2 * options.seed) + 1, chunk_pool_) {
  reactor.limit_tick(kMinTick);
}

void LinkRelay::receive_from_client(TimePoint now, const SocketAddress& source, ByteSpan datagram) {
  reactor_->schedule_timer(expiry_timer_, now);
  if (!session_tags_.contains(source)) {
    if (sessions_.size() == kMaxSessionCount) {
      ++reactor_->get_counters().unintended_drop_count;
      return;
    }
    open_session(source);
  }
  const uint32_t tag = session_tags_.at(source);
  sessions_.at(tag).expiry_time = now + kNatTimeout;
  uplink_.send_datagram(now, datagram, tag);
  reactor_->schedule_timer(delivery_timer_, uplink_.get_next_arrival_time());
}

void LinkRelay::open_session(const SocketAddress& client_address) {
  const uint32_t tag = next_tag_++;
  const uint16_t socket_index =
      reactor_->open_socket({}, [this, tag](TimePoint now, const SocketAddress& source, ByteSpan datagram) {
        if (source != server_address_) return;
        downlink_.send_datagram(now, datagram, tag);
        reactor_->schedule_timer(delivery_timer_, downlink_.get_next_arrival_time());
      });
  sessions_[tag] = {.client_address = client_address, .socket_index = socket_index};
  session_tags_[client_address] = tag;
}

void LinkRelay::deliver_packets(TimePoint now) {
  uplink_.deliver_packets(now, [&](const QueuedPacket& packet) {
    if (const auto session = sessions_.find(packet.tag); session != sessions_.end()) {
      reactor_->send_datagram(session->second.socket_index, server_address_, packet.datagram);
    }
  });
  downlink_.deliver_packets(now, [&](const QueuedPacket& packet) {
    if (const auto session = sessions_.find(packet.tag); session != sessions_.end()) {
      reactor_->send_datagram(listen_socket_index_, session->second.client_address, packet.datagram);
    }
  });
  reactor_->schedule_timer(delivery_timer_,
                           std::min(uplink_.get_next_arrival_time(), downlink_.get_next_arrival_time()));
}

void LinkRelay::close_expired_sessions(TimePoint now) {
  std::erase_if(sessions_, [&](const auto& entry) {
    const Session& session = entry.second;
    if (session.expiry_time > now) return false;
    reactor_->close_socket(session.socket_index);
    session_tags_.erase(session.client_address);
    return true;
  });
}

}  // namespace rankcast::testbed
