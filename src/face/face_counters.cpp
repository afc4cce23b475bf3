#include "face/face_counters.hpp"

namespace rankcast {

void FaceCounters::collect_metrics(MetricList& metrics) const {
  constexpr std::array<const char*, kFaceDropReasonCount> kReasonLabels = {
      "malformed_packet",    "invalid_tag",        "duplicate_packet",   "unknown_session",
      "invalid_cookie",      "invalid_proof",      "invalid_identity",   "face_limit",
      "credit_exceeded",     "interest_limit",     "protocol_violation", "client_memory_limit",
      "unsupported_version", "unsupported_record", "backlog_limit"};
  metrics.add_counter("rankcast_received_bytes_total", "UDP payload bytes received in sessions.",
                      bytes_received);
  metrics.add_counter("rankcast_sent_bytes_total", "UDP payload bytes sent in sessions.", bytes_sent);
  metrics.add_counter("rankcast_slices_sent_total", "Slices sent, repairs included.", slices_sent);
  metrics.add_counter("rankcast_repair_slices_sent_total", "Slices sent to replace lost ones.",
                      repair_slices_sent);
  metrics.add_counter("rankcast_slices_lost_total", "Slices that this node reported as lost.", slices_lost);
  metrics.add_counter("rankcast_sessions_started_total", "Completed handshakes.", sessions_started);
  metrics.add_counter("rankcast_redirects_sent_total", "Hellos that were answered with a referral.",
                      redirects_sent);
  metrics.add_counter("rankcast_sessions_reset_total", "Sessions that the neighbor had lost.",
                      sessions_reset);
  metrics.add_counter("rankcast_ecn_capable_slices_sent_total", "Slices sent with the ECN codepoint ECT(0).",
                      ecn_capable_slices_sent);
  metrics.add_counter("rankcast_delivery_limit_activations_total",
                      "Times that a face was limited to twice its reported delivery rate.",
                      delivery_limit_activations);
  metrics.add_counter("rankcast_circuit_breaker_trips_total",
                      "Times that persistent loss cut a face to a tenth of its delivery rate.",
                      circuit_breaker_trips);
  metrics.add_counter("rankcast_egress_limit_waits_total",
                      "Times that a face had to wait for --egress-limit.", egress_limit_waits);
  for (size_t index = 0; index < drops.size(); ++index) {
    metrics.add_counter("rankcast_drops_total", "Packets and requests dropped, by reason.", drops[index],
                        {{"reason", kReasonLabels[index]}});
  }
}

}  // namespace rankcast
