// Asks the next hops which generations of a long read they have, and records their answers.
#pragma once

#include "consumer/consumer_tables.hpp"

namespace rankcast {

class AvailabilityTracker final : private FaceListener {
 public:
  /// Registers itself with `tables.faces`.
  explicit AvailabilityTracker(ConsumerTables& tables) : tables_(&tables) {
    tables.faces->add_listener(*this);
  }

  /// Asks the next hops where a reader should start instead of at `start`. The first answer counts, and a
  /// later call for the same content replaces `handler`.
  void request_position(const GenerationKey& start, const Route& route, ReadPositionHandler handler);
  void cancel_request(const ContentId& content_id) { handlers_.erase(content_id); }

  /// Queries the hops whose last answers may be outdated. Call it when a generation starts, so that a console
  /// which receives nothing sends nothing.
  void send_queries(TimePoint now, ContentFetch& content, HopSpan hops);

 private:
  void handle_message(TimePoint now, FaceId face_id, MessageChannel channel, ByteSpan bytes) override;
  void cancel_backlog(const ContentFetch& content, FaceId face_id);
  void handle_face_down(TimePoint now, FaceId face_id) override;

  ConsumerTables* tables_;
  std::map<ContentId, ReadPositionHandler> handlers_;
};

}  // namespace rankcast
