// Asks the neighbors which generations of a long read they have, and records their answers.
#pragma once

#include "consumer/consumer_tables.hpp"

namespace rankcast {

class AvailabilityTracker final : private FaceListener {
 public:
  /// Registers itself with `tables.faces`.
  explicit AvailabilityTracker(ConsumerTables& tables) : tables_(&tables) {
    tables.faces->add_listener(*this);
  }

  void add_watcher(const ContentId& content_id, ScarcityHandler handler) {
    watchers_[content_id] = std::move(handler);
  }
  void remove_watcher(const ContentId& content_id) { watchers_.erase(content_id); }

  /// Queries the hops whose last answers may be outdated. Call it when a generation starts or completes, so
  /// that a console which receives nothing sends nothing.
  void send_queries(TimePoint now, const GenerationFetch& fetch);

 private:
  void send_query(TimePoint now, const GenerationFetch& fetch, FaceId face_id);
  void handle_message(TimePoint now, FaceId face_id, MessageChannel channel, ByteSpan bytes) override;
  void notify_watcher(ContentFetch& content);
  void cancel_backlog(const ContentFetch& content, FaceId face_id);
  void handle_face_down(TimePoint now, FaceId face_id) override;

  ConsumerTables* tables_;
  std::map<ContentId, ScarcityHandler> watchers_;
};

}  // namespace rankcast
