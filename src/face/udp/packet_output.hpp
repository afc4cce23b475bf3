// Where the packets of a session go, and how they are sealed and counted.
#pragma once

#include "base/node.hpp"
#include "face/face_context.hpp"
#include "face/secure/secure_channel.hpp"
#include "face/slice_batch.hpp"
#include "wire/data_packet.hpp"

namespace rankcast {

/// Consecutive Data packets, before their bytes are written.
struct DataRun {
  SliceBatch batch;
  DataHeader header;  ///< Without its sequence number.
  uint64_t first_sequence_number = 0;
  NetworkPath path;
};

/// A busy table leaves its Data for other nodes to the driver's send queues, because all those faces are on
/// one worker. The packets of a session keep their order.
struct PacketOutput {
  void send_control_packet(DatagramSink& sink, const NetworkPath& path, ByteSpan datagram) const;
  void send_data_run(DatagramSink& sink, const DataRun& run);

  /// What the session keeps from its first use of a send queue on.
  struct QueueState {
    size_t queue_index;
    PacketProtection protection;  ///< Only the queue's thread uses it.
  };

  FaceContext* context;
  FaceInfo* info;
  SecureChannel channel;
  std::shared_ptr<QueueState> queue_state;
};

}  // namespace rankcast
