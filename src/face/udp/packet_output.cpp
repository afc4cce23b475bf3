#include "face/udp/packet_output.hpp"

#include "base/send_queues.hpp"

namespace rankcast {
namespace {

// Below this load, or for fewer packets, the wake-up of another thread is not worth its CPU time and delay.
constexpr double kMinQueueingLoad = 0.1;
constexpr size_t kMinQueuedRunPackets = 8;

// The queues have the listen socket, and no alternate port.
constexpr uint16_t kQueueSocketIndex = 0;

size_t get_packet_size(const DataRun& run, const PacketProtection& protection, PayloadMode mode) {
  return kDataHeaderBytes + get_slice_size(run.batch.has_explicit_coefficients, mode) +
         protection.get_tag_size();
}

void write_data_packets(DatagramSink& sink, const DataRun& run, PacketProtection& protection,
                        PayloadMode mode) {
  const SliceBatch& batch = run.batch;
  const size_t packet_size = get_packet_size(run, protection, mode);
  const MutableByteSpan packets = sink.allocate_datagrams(run.path, packet_size, batch.run.count);
  const size_t stride_bytes = sink.get_stride_bytes(packet_size);
  DataHeader header = run.header;
  for (size_t index = 0; index < batch.run.count; ++index) {
    header.truncated_sequence_number = (run.first_sequence_number + index) & kTruncatedMask;
    write_data_header(header, &packets[index * stride_bytes]);
  }
  const auto checksums = mode == PayloadMode::kIncluded ? batch.source->get_cached_checksums(batch.run.stripe)
                                                        : std::span<CachedChecksum>{};
  batch.write_slices(&packets[kDataHeaderBytes], stride_bytes, [&](size_t index) {
    const MutableByteSpan packet = packets.subspan(index * stride_bytes, packet_size);
    if (const CoefficientSeed seed = batch.seeds[index]; seed < checksums.size()) {
      protection.seal_packet(packet, run.first_sequence_number + index, checksums[seed]);
    } else {
      protection.seal_packet(packet, run.first_sequence_number + index);
    }
  });
}

/// Returns the queues if a packet that bypassed them could overtake an earlier one of the session.
SendQueues* find_active_queues(DatagramSink& sink, const PacketOutput::QueueState* state) {
  SendQueues* queues = state == nullptr ? nullptr : sink.get_send_queues();
  return queues != nullptr && queues->has_unsent_datagrams(state->queue_index) ? queues : nullptr;
}

}  // namespace

void PacketOutput::send_control_packet(DatagramSink& sink, const NetworkPath& path, ByteSpan datagram) const {
  context->count_sent_packets(*info, datagram.size(), 1);
  SendQueues* queues = find_active_queues(sink, queue_state.get());
  if (queues == nullptr || path.socket_index != kQueueSocketIndex) {
    sink.send_datagram(path, datagram);
    return;
  }
  queues->submit_task(queue_state->queue_index,
                      [path, bytes = Bytes(datagram.begin(), datagram.end())](DatagramSink& queue_sink) {
                        queue_sink.send_datagram(path, bytes);
                      });
}

void PacketOutput::send_data_run(DatagramSink& sink, const DataRun& run) {
  const PayloadMode mode = context->options.hooks.payload_mode;
  PacketProtection& protection = channel.get_send_protection();
  context->count_sent_packets(*info, get_packet_size(run, protection, mode), run.batch.run.count);
  const bool prefers_queue = !context->is_anonymous(*info) && run.batch.run.count >= kMinQueuedRunPackets &&
                             context->burst_scaler.get_load() >= kMinQueueingLoad;
  SendQueues* queues = prefers_queue ? sink.get_send_queues() : find_active_queues(sink, queue_state.get());
  if (queues == nullptr || run.path.socket_index != kQueueSocketIndex) {
    write_data_packets(sink, run, protection, mode);
    return;
  }
  if (!queue_state)
    queue_state = std::make_shared<QueueState>(QueueState{context->send_queue_count++, protection.clone()});
  queues->submit_task(queue_state->queue_index, [run, source = *run.batch.source_owner, state = queue_state,
                                                 mode](DatagramSink& queue_sink) {
    write_data_packets(queue_sink, run, state->protection, mode);
  });
}

}  // namespace rankcast
