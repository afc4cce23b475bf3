// The messages between the workers and the forwarder, which runs on the thread of worker 0. Thread-safe.
#pragma once

#include <functional>
#include <variant>

#include "coding/slice_source.hpp"
#include "forwarder/mailbox.hpp"
#include "forwarder/rollout/worker_samples.hpp"
#include "tables/content_set.hpp"
#include "tables/demand.hpp"

namespace rankcast {

struct DemandCancellation {
  DemandId id;
  bool may_return = false;  ///< The requester still responds, so it has probably only moved the demand.
};

struct DirectoryMessage {
  WorkerFaceId face;
  Bytes bytes;
};

struct MismatchNotice {
  WorkerFaceId face;
  GenerationKey key;
};

/// A client's request, or the forwarder's answer.
struct ReadPositionMessage {
  WorkerFaceId face;
  Bytes bytes;
};

struct DemandReply {
  DemandId id;
  std::shared_ptr<const SliceSource> source;
  Nack nack;  ///< Applies if `source` is nullptr.

  /// Set if the answer takes memory from the router's share of a peer group's cache.
  std::optional<ContentId> paced_content_id;
  bool is_memory_bound = false;  ///< Other misses wait for the memory that answers pin.
};

/// Asks a worker to release generations that its faces pin without consuming them.
struct ShedRequest {
  size_t shared_count = 0;  ///< See PinLimiter::select_faces().
  size_t max_address_count = SIZE_MAX;
  std::optional<WorkerFaceId> exempt_face;  ///< Its pins delay only its own misses.
};

/// Makes a worker reject every open Interest for the contents, answered or not.
struct RevocationNotice {
  std::shared_ptr<const ContentSet> content_ids;
};

using ForwarderMessage = std::variant<Demand, DemandCancellation, DirectoryMessage, MismatchNotice,
                                      ReadPositionMessage, FetchReportMessage, StarvationSample>;
using WorkerMessage =
    std::variant<DemandReply, DirectoryMessage, ShedRequest, RevocationNotice, ReadPositionMessage>;

inline constexpr Nack kOverloadNack{NackReason::kOverloaded, 200ms};
inline constexpr Duration kNoRouteRetryDelay = 250ms;

class WorkerChannels {
 public:
  WorkerChannels(size_t worker_count, std::function<void(size_t)> wake_worker)
      : worker_mailboxes_(worker_count), wake_worker_(std::move(wake_worker)) {}

  void send_to_forwarder(size_t sender_index, ForwarderMessage message) {
    if (forwarder_mailbox_.push_message(std::move(message)) && sender_index != 0) wake_worker_(0);
  }

  void send_to_worker(size_t worker_index, WorkerMessage message) {
    if (worker_mailboxes_[worker_index].push_message(std::move(message)) && worker_index != 0) {
      wake_worker_(worker_index);
    }
  }

  void send_to_all_workers(const WorkerMessage& message) {
    for (size_t worker_index = 0; worker_index < get_worker_count(); ++worker_index)
      send_to_worker(worker_index, message);
  }

  /// While this is true, workers send only cancellations. Every cancellation and reply follows an accepted
  /// request, so this bounds all mailboxes.
  [[nodiscard]] bool is_forwarder_backlogged() const { return forwarder_mailbox_.get_size() >= kMaxBacklog; }

  std::vector<ForwarderMessage> take_forwarder_messages() { return forwarder_mailbox_.take_messages(); }
  std::vector<WorkerMessage> take_worker_messages(size_t worker_index) {
    return worker_mailboxes_[worker_index].take_messages();
  }

  [[nodiscard]] size_t get_worker_count() const { return worker_mailboxes_.size(); }

  void add_face() { ++face_count_; }
  void remove_face() { --face_count_; }

  /// Returns the number of faces with a session, over all workers.
  [[nodiscard]] size_t get_face_count() const { return face_count_; }

 private:
  static constexpr size_t kMaxBacklog = 32'768;

  Mailbox<ForwarderMessage> forwarder_mailbox_;
  std::vector<Mailbox<WorkerMessage>> worker_mailboxes_;
  std::function<void(size_t)> wake_worker_;
  std::atomic<size_t> face_count_ = 0;
};

}  // namespace rankcast
