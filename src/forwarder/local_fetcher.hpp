// Lets the router's own modules request generations through the PIT, like one more worker.
#pragma once

#include <map>

#include "content/manifest.hpp"
#include "forwarder/worker_channels.hpp"
#include "tables/content_store.hpp"

namespace rankcast {

/// Every handler runs exactly once, inside a later dispatch_replies().
class LocalFetcher {
 public:
  /// The generation is nullptr, and the hash nullopt, if the request was rejected.
  using GenerationHandler = std::function<void(TimePoint, const GenerationPointer&)>;
  using HashHandler = std::function<void(TimePoint, const std::optional<Digest>&)>;

  explicit LocalFetcher(WorkerChannels& channels) : channels_(&channels) {}

  DemandId fetch_generation(const GenerationKey& key, GenerationHandler handler);

  /// Rejects the request unless its handler has run.
  void cancel_fetch(const DemandId& id);

  /// Obtains the SHA-256 that the signed hash tree prescribes for the generation. The request is
  /// rejected after a timeout, because no face would ever cancel it.
  void fetch_expected_hash(TimePoint start_time, const Manifest& manifest, GenerationIndex index,
                           HashHandler handler);

  void add_reply(DemandReply reply) { replies_.push_back(std::move(reply)); }
  void dispatch_replies(TimePoint now);
  [[nodiscard]] TimePoint get_deadline() const {
    return timeouts_.empty() ? kNoDeadline : timeouts_.begin()->second;
  }

  /// Returns whether a request or reply has been queued since the last call, so that another poll is due.
  bool take_pending_work() { return std::exchange(has_new_requests_, false) || !replies_.empty(); }

 private:
  DemandId register_handler(GenerationHandler handler);

  WorkerChannels* channels_;
  std::map<uint64_t, GenerationHandler> handlers_;
  std::map<DemandId, TimePoint> timeouts_;
  std::vector<DemandReply> replies_;
  uint64_t next_serial_number_ = 0;
  bool has_new_requests_ = false;
};

}  // namespace rankcast
