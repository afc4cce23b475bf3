#include "face/tcp/delay_probe_sender.hpp"

#include "wire/tcp_packet.hpp"

namespace rankcast {
namespace {

/// Each phase of the probe schedule lasts a whole number of these. A probe leaves in the middle of one.
constexpr Duration kDelayProbeInterval = kProbePeriod / 64;

/// Each costs a system call per interval, and all of them delay the thread's other faces at once.
constexpr size_t kMaxProbeConnections = 256;

}  // namespace

bool DelayProbeSender::add_connection(const NetworkPath& path) {
  return paths_.size() < kMaxProbeConnections && paths_.emplace(path.connection_id, path).second;
}

void DelayProbeSender::send_probes(TimePoint now, ProbeClock& clock, DatagramSink& sink) {
  if (now < get_deadline()) return;
  const TimePoint probe_time = now + clock.update_timestamp_offset();
  const Duration offset = get_probe_offset(probe_time.time_since_epoch());
  send_time_ = now + (kDelayProbeInterval * 3 / 2) - (offset % kDelayProbeInterval);
  const Bytes packet = encode_tcp_packet(TcpDelayProbe{make_timestamp(probe_time)});
  for (const auto& [connection_id, path] : paths_) sink.send_datagram(path, packet);
}

}  // namespace rankcast
