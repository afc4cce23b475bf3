// Decides which pending generation starts next, and on which hops.
#pragma once

#include "consumer/interest_sender.hpp"

namespace rankcast {

class GenerationStarter {
 public:
  GenerationStarter(ConsumerTables& tables, InterestSender& sender) : tables_(&tables), sender_(&sender) {}

  /// Starts generations until the request windows or the decoders are used up.
  void start_generations(TimePoint now);

 private:
  bool start_generation(TimePoint now, ContentFetch& content);

  ConsumerTables* tables_;
  InterestSender* sender_;
  ContentId last_started_content_id_;
};

}  // namespace rankcast
