// Lets a router whose cache is smaller than a content move the start of a long range to its other readers.
#pragma once

#include "consumer/consumer_tables.hpp"

namespace rankcast {

class RangeRotator final : private FaceListener {
 public:
  /// Registers itself with `tables.faces`.
  explicit RangeRotator(ConsumerTables& tables) : tables_(&tables) { tables.faces->add_listener(*this); }

  /// Asks the next hops where a reader should start instead of at `start`. The first answer counts, and a
  /// later call for the same content replaces `handler`.
  void request_position(const GenerationKey& start, const Route& route, ReadPositionHandler handler);
  void cancel_request(const ContentId& content_id) { handlers_.erase(content_id); }

  /// Makes the content's last range continue at `position`, if it contains that.
  void rotate_last_range(const GenerationKey& position);

 private:
  void handle_message(TimePoint now, FaceId face_id, MessageChannel channel, ByteSpan message) override;

  ConsumerTables* tables_;
  std::map<ContentId, ReadPositionHandler> handlers_;
};

}  // namespace rankcast
