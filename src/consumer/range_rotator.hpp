// Lets a router whose cache is smaller than a content move the start of a long range to its other readers.
#pragma once

#include "consumer/consumer_tables.hpp"

namespace rankcast {

class RangeRotator final : private FaceListener {
 public:
  /// Registers itself with `tables.faces`.
  explicit RangeRotator(ConsumerTables& tables) : tables_(&tables) { tables.faces->add_listener(*this); }

  /// Asks the next hops where the content's last range should start. The first answer counts.
  void request_position(ContentFetch& content, const Route& route);

 private:
  void handle_message(TimePoint now, FaceId face_id, MessageChannel channel, ByteSpan message) override;

  ConsumerTables* tables_;
};

}  // namespace rankcast
