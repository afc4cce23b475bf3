// All faces of one worker: handshakes, loss repair, pacing, congestion control and reliable messages.
// One thread owns a table.
#pragma once

#include <memory>

#include "base/metric.hpp"
#include "base/node.hpp"
#include "coding/slice_source.hpp"
#include "face/face_options.hpp"
#include "face/session_limits.hpp"
#include "identity/revocation.hpp"

namespace rankcast {

/// A Node forwards handle_datagram() to its table, and calls the table's poll() last in its own poll().
class FaceTable final : public Node {
 public:
  explicit FaceTable(FaceTableOptions options);
  ~FaceTable() override;

  /// Listeners are called in the order of their registration.
  void add_listener(FaceListener& listener);

  /// Without a handler, every Interest is rejected.
  void set_interest_handler(InterestHandler& handler);
  void set_slice_handler(SliceHandler& handler);
  void set_redirector(Redirector redirector);

  /// The table asks `filter` when a client's Interest arrives, and again in answer_interest(), because the
  /// node can learn of a restriction while the Interest waits.
  void set_client_filter(ClientFilter filter);

  void handle_datagram(TimePoint now, const NetworkPath& path, ByteSpan datagram) override {
    handle_verified_datagram(now, path, datagram, {});
  }
  void handle_verified_datagram(TimePoint now, const NetworkPath& path, ByteSpan datagram,
                                VerifiedTag tag) override;
  [[nodiscard]] std::unique_ptr<TagVerifier> make_tag_verifier() const override;
  void prefetch_input(std::span<const ByteSpan> datagrams) override;

  /// Returns `now` if it has invoked a callback, so that the other modules of the node are polled again.
  TimePoint poll(TimePoint now, DatagramSink& sink) override;

  [[nodiscard]] Duration get_max_input_delay() const override;

  /// See BurstScaler.
  [[nodiscard]] double get_load() const;
  [[nodiscard]] double get_irreducible_load() const;

  /// Creates an outgoing face.
  FaceId open_face(const NetworkPath& path, RedirectPolicy redirect_policy = RedirectPolicy::kRefuse);

  /// Until `start_time`, a new TCP face opens only one connection.
  void delay_connection_race(FaceId face_id, TimePoint start_time);

  /// The next poll() calls ConnectionDriver::send_syn_probe() for the router of a TCP face.
  void send_syn_probe(FaceId face_id);

  /// See HandshakeBudget.
  [[nodiscard]] bool has_handshake_credit() const;

  /// The next poll() notifies the neighbor, ends the session and removes the face.
  void close_face(FaceId face_id);

  /// Closes every face and accepts no more, so that consumers move their demand at once.
  void close_all_faces();

  /// Applies to later handshakes. Established sessions keep their keys.
  void set_identity(const IdentityPointer& identity);

  /// Accepts the certificates of each root that the table has had. The pointer changes with a new root.
  [[nodiscard]] const RootPointer& get_trusted_roots() const;

  /// Records the verified certificate that a node has got since the handshake.
  void set_remote_certificate(FaceId face_id, const NodeCertificate& certificate);

  /// The next poll() ends the sessions of the revoked node, and it gets no new one, once the table has had
  /// the revocation's root. It checks no signature.
  void add_revocation(const NodeRevocation& revocation);
  void add_revoked_name(const std::string& name);
  [[nodiscard]] const RevocationList& get_revocations() const;

  /// Returns nullptr if the face does not exist. The pointer is valid until the face is removed.
  [[nodiscard]] const FaceInfo* find_face(FaceId face_id) const;
  [[nodiscard]] std::vector<FaceId> list_faces() const;

  /// A cache hint for find_face() and get_answer_counts(). See FaceMap::visit_faces().
  void prefetch_faces(std::span<const FaceId> face_ids) const;

  /// Rises whenever a face is added or removed, or changes its FaceInfo::state.
  [[nodiscard]] uint64_t get_change_count() const;

  /// Returns the total for all incoming client faces, removed ones included.
  [[nodiscard]] uint64_t get_client_ip_bytes_sent() const;
  [[nodiscard]] const FaceTableOptions& get_options() const;
  void collect_metrics(MetricList& metrics) const;

  /// Queues a reliable message. It does nothing on a face without a session. A session whose backlog exceeds
  /// 128 KiB (client) or 64 MiB (authenticated) is ended.
  void send_message(FaceId face_id, MessageChannel channel, ByteSpan message,
                    MessageUrgency urgency = MessageUrgency::kCritical);

  /// Returns the bytes of messages that the neighbor has not acknowledged.
  [[nodiscard]] size_t get_message_backlog(FaceId face_id) const;

  /// Delivers min(requested count, rank of `source`) slices per stripe, and holds `source` until they have
  /// arrived. If a source that is not verified falls short, the Interest keeps waiting for another call.
  /// An Interest that exceeds the rank of a verified source is rejected as invalid.
  void answer_interest(FaceId face_id, RequestId request_id, std::shared_ptr<const SliceSource> source);

  /// Repairs the answer as if the Interest were memory-bound, because the responder waits for that memory.
  void mark_memory_bound(FaceId face_id, RequestId request_id);

  /// Ends an Interest, answered or not.
  void reject_interest(FaceId face_id, RequestId request_id, const Nack& nack);

  /// Ends all answered Interests of the face but the oldest `retained_count`, which releases their sources.
  void shed_answers(FaceId face_id, size_t retained_count, const Nack& nack);

  /// Returns the number of the neighbor's Interests that have not ended, answered or not.
  [[nodiscard]] size_t get_open_interest_count(FaceId face_id) const;

  /// Returns the number of faces with such an Interest.
  [[nodiscard]] size_t get_requesting_face_count() const;

  /// Returns how many stripes the sources of the face's answers omit.
  [[nodiscard]] size_t count_omitted_stripes(FaceId face_id) const;
  [[nodiscard]] std::vector<std::pair<RequestId, GenerationKey>> list_open_interests(FaceId face_id) const;

  struct AnswerCounts {
    size_t queued_slice_count = 0;
    uint64_t sent_slice_count = 0;       ///< In this session.
    uint64_t delivered_slice_count = 0;  ///< As reported by the neighbor, like `lost_slice_count`.
    uint64_t lost_slice_count = 0;
  };
  [[nodiscard]] AnswerCounts get_answer_counts(FaceId face_id) const;

  /// Returns nullopt if the face has no session or too many open requests. The request ends when all of its
  /// slices have arrived, with a Nack, with abandon_request(), or with its session.
  std::optional<RequestId> send_interest(FaceId face_id, const Interest& interest, uint64_t tag);

  /// Asks the neighbor to stop. Slices are still delivered until a Nack confirms it or the request completes.
  void cancel_request(FaceId face_id, RequestId request_id);

  /// Cancels the request and ends it at once.
  void abandon_request(FaceId face_id, RequestId request_id);

  /// Limits the rate at which the neighbor sends Data, in packets per second. nullopt removes the limit.
  void set_receive_rate_limit(FaceId face_id, std::optional<double> rate_pps);

  /// Limits the rate at which the face sends Data, from its next feedback. Infinity removes the limit.
  void set_send_rate_limit(FaceId face_id, double rate_pps);

  /// Reports the goodput of the other faces on the same link, with which the session competes as one flow.
  void set_coupled_rate(FaceId face_id, double goodput_pps);

  /// See CongestionController::set_background(). It applies to the current session.
  void set_background(FaceId face_id, bool is_background);

  [[nodiscard]] LinkEstimate get_link_estimate(FaceId face_id) const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace rankcast
