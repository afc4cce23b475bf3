// Checks the tags of Data packets on a receive thread, with copies of the sessions' keys.
#pragma once

#include <map>

#include "base/node.hpp"
#include "wire/data_packet.hpp"
#include "wire/packet_protection.hpp"

namespace rankcast {

class DataTagVerifier final : public TagVerifier {
 public:
  struct SessionState {
    uint64_t session_number = 0;
    uint64_t next_sequence_number = 0;  ///< Expands the sequence numbers within 2^23 of it.
    PacketProtection protection;
  };

  void add_session(SessionToken local_token, SessionState state) {
    sessions_.emplace(local_token, std::move(state));
  }

  VerifiedTag verify_tag(ByteSpan datagram) override {
    const auto header = parse_packet_header(datagram);
    if (!header || header->type != PacketType::kData || datagram.size() < kDataHeaderBytes) return {};
    const auto entry = sessions_.find(header->token);
    if (entry == sessions_.end()) return {};
    SessionState& session = entry->second;
    const auto sequence_number = static_cast<uint64_t>(expand_truncated(
        read_data_sequence_number(datagram), static_cast<int64_t>(session.next_sequence_number)));
    if (!session.protection.verify_packet(datagram, sequence_number)) return {};
    return {session.session_number, sequence_number};
  }

 private:
  std::map<SessionToken, SessionState> sessions_;
};

}  // namespace rankcast
