// The neighbor's open Interests on one face, and the record of which combinations each has been sent. Its
// queues hold demand; a slice is built when the transport lets it leave.
#pragma once

#include <map>

#include "face/face_context.hpp"
#include "face/slice_batch.hpp"

namespace rankcast {

/// One Interest of the neighbor, from its arrival until all of its slices are delivered.
struct OpenInterest {
  RequestId request_id{};
  uint32_t serial_number = 0;  ///< Tells this Interest from an earlier one with the same `request_id`.
  Interest interest;
  std::shared_ptr<const SliceSource> source;
  StripeCounts answered_counts{};  ///< The part of the Interest that `source` covers.
  StripeCounts sent_counts{};      ///< Repairs excluded.
  StripeCounts repair_counts{};    ///< Reported as lost and not yet replaced.
  StripeCounts spare_counts{};     ///< Queued or in flight beyond `undelivered_counts`.
  StripeCounts undelivered_counts{};
  std::array<uint16_t, kStripeCount> seed_offsets{};
  CoefficientSeed first_seed = 0;
  uint8_t repair_round = 0;  ///< 1 after the loss of a first transmission, 2 after the loss of a repair, ...
  bool is_waiting_announced = false;
  bool is_truncated = false;  ///< `interest` has lost stripes, which the neighbor must request again.

  [[nodiscard]] bool is_waiting() const { return answered_counts != interest.counts; }
};

class AnswerQueue {
 public:
  AnswerQueue(FaceContext& context, const FaceInfo& info);
  AnswerQueue(const AnswerQueue&) = delete;
  AnswerQueue& operator=(const AnswerQueue&) = delete;
  ~AnswerQueue();

  /// Returns false if `request_id` is in use.
  bool add_interest(RequestId request_id, const Interest& interest);
  OpenInterest* find_interest(RequestId request_id);
  void answer_interest(OpenInterest& open_interest, std::shared_ptr<const SliceSource> source);

  /// Reduces an Interest without a source to the stripes that have a rank in `ranks`.
  static void truncate_interest(OpenInterest& open_interest, const StripeCounts& ranks);
  void remove_interest(OpenInterest& open_interest);

  /// Takes repairs first, then urgent Interests, then the others. Requires get_queued_count() > 0.
  SliceBatch take_slices(size_t max_count);

  /// Returns whether `run` has ended a truncated Interest.
  [[nodiscard]] bool handle_slices_delivered(const SliceRun& run);

  /// Queues a new combination for each slice that no spare slice covers.
  void handle_slices_lost(const SliceRun& run);

  /// Returns the Interest that take_slices() serves after the repairs, or nullptr.
  [[nodiscard]] const OpenInterest* find_next_interest() const {
    return get_next_queue().empty() ? nullptr : get_next_queue().front();
  }

  /// Cache hints for find_next_interest(), and for the payload of its next slices.
  void prefetch_queue() const { __builtin_prefetch(static_cast<const void*>(get_next_queue().data())); }
  void prefetch_slices() const;

  [[nodiscard]] const std::map<RequestId, OpenInterest>& get_interests() const { return interests_; }
  [[nodiscard]] size_t get_queued_count() const { return queued_count_; }
  [[nodiscard]] uint64_t get_sent_count() const { return sent_count_; }
  [[nodiscard]] size_t get_memory_bytes() const {
    constexpr size_t kMapNodeBytes = 48;
    return interests_.size() * (sizeof(OpenInterest) + kMapNodeBytes);
  }

 private:
  using Queue = std::vector<OpenInterest*>;

  /// Returns nullptr if the Interest of `run` has ended.
  OpenInterest* find_interest(const SliceRun& run);
  [[nodiscard]] const Queue& get_next_queue() const {
    return urgent_queue_.empty() ? normal_queue_ : urgent_queue_;
  }
  Queue& get_initial_queue(const OpenInterest& open_interest);
  [[nodiscard]] uint8_t get_spare_count(const OpenInterest& open_interest, uint8_t round) const;

  FaceContext* context_;
  std::map<RequestId, OpenInterest> interests_;
  Queue repair_queue_;
  Queue urgent_queue_;
  Queue normal_queue_;
  size_t queued_count_ = 0;
  uint64_t sent_count_ = 0;
  uint32_t next_serial_number_ = 0;
  uint32_t consecutive_lost_count_ = 0;
  bool is_client_;
  bool has_lost_burst_ = false;
  bool has_been_empty_ = true;  // Since the last slice was taken.
};

}  // namespace rankcast
