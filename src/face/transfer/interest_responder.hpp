// The serving half of the transfer layer. It passes the neighbor's Interests to the node's InterestHandler,
// and tells the neighbor their state.
#pragma once

#include "face/transfer/answer_queue.hpp"
#include "face/transfer/interest_throttle.hpp"
#include "face/transport.hpp"
#include "wire/transfer_frame.hpp"

namespace rankcast {

class InterestResponder {
 public:
  /// All references outlive the responder.
  InterestResponder(FaceContext& context, FaceId face_id, const FaceInfo& info, Transport& transport,
                    AnswerQueue& answers)
      : context_(&context), face_id_(face_id), info_(&info), transport_(&transport), answers_(&answers) {}

  /// Each returns false on a protocol violation.
  bool handle_frame(TimePoint now, const ContentFrame& frame);
  bool handle_frame(TimePoint now, InterestFrame frame);
  bool handle_frame(TimePoint now, const CancelFrame& frame);

  /// FaceTable describes these three.
  void answer_interest(TimePoint now, RequestId request_id, std::shared_ptr<const SliceSource> source);
  void mark_memory_bound(RequestId request_id);
  void reject_interest(TimePoint now, RequestId request_id, const Nack& nack);
  void shed_answers(TimePoint now, size_t retained_count, const Nack& nack);

  /// Ends a truncated Interest with a Nack once its stripes are delivered.
  void handle_slices_delivered(TimePoint now, const SliceRun& run);

  /// Tells the Interest handler about every Interest that is still waiting. Call it when the session ends.
  void cancel_waiting_interests(TimePoint now);

  /// Returns when a client that has caused too many Cancels or overload Nacks is served again.
  [[nodiscard]] TimePoint get_resume_time() const { return throttle_.get_resume_time(); }

 private:
  [[nodiscard]] bool is_allowed(const GenerationKey& key) const {
    return !context_->client_filter || !info_->is_incoming_client() || context_->client_filter(face_id_, key);
  }

  FaceContext* context_;
  FaceId face_id_;
  const FaceInfo* info_;
  Transport* transport_;
  AnswerQueue* answers_;
  InterestThrottle throttle_;
  ContentId content_id_;  // Of the latest ContentFrame.
};

}  // namespace rankcast
