// Where the packets of a session go, and how they are sealed and counted.
#pragma once

#include "base/node.hpp"
#include "face/face_context.hpp"
#include "face/secure/secure_channel.hpp"

namespace rankcast {

struct PacketOutput {
  FaceContext* context;
  FaceInfo* info;
  SecureChannel channel;

  MutableByteSpan allocate_packets(DatagramSink& sink, const NetworkPath& path, size_t size_bytes,
                                   size_t count) const {
    context->count_sent_packets(*info, size_bytes, count);
    return sink.allocate_datagrams(path, size_bytes, count);
  }
};

}  // namespace rankcast
