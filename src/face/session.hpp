// One established association with a neighbor. It connects a transport to the two halves of the transfer
// layer, and to the listeners of messages.
#pragma once

#include "face/transfer/interest_requester.hpp"
#include "face/transfer/interest_responder.hpp"

namespace rankcast {

class Session final : private TransportListener {
 public:
  /// `context` and `info` outlive the session.
  Session(FaceContext& context, FaceId face_id, FaceInfo& info, const TransportFactory& make_transport);
  Session(const Session&) = delete;
  Session& operator=(const Session&) = delete;

  Transport& get_transport() { return *transport_; }
  InterestRequester& get_requester() { return requester_; }
  InterestResponder& get_responder() { return responder_; }

  /// Returns an estimate of the memory that the neighbor's requests occupy.
  [[nodiscard]] size_t get_queue_memory_bytes() const {
    return transport_->get_memory_bytes() + answers_.get_memory_bytes();
  }
  [[nodiscard]] const auto& get_open_interests() const { return answers_.get_interests(); }
  [[nodiscard]] const AnswerQueue& get_answers() const { return answers_; }
  [[nodiscard]] uint64_t get_delivered_slice_count() const { return delivered_slice_count_; }
  [[nodiscard]] uint64_t get_lost_slice_count() const { return lost_slice_count_; }

 private:
  bool handle_frame(TimePoint now, ByteSpan frame) override;
  bool handle_message(TimePoint now, MessageChannel channel, ByteSpan message) override;
  [[nodiscard]] TimePoint get_frame_resume_time() const override { return responder_.get_resume_time(); }
  void handle_slice(TimePoint now, RequestId request_id, const ReceivedSlice& slice) override {
    requester_.handle_slice(now, request_id, slice);
  }
  [[nodiscard]] bool has_open_requests() const override { return requester_.has_open_requests(); }
  [[nodiscard]] size_t get_queued_slice_count() const override { return answers_.get_queued_count(); }
  SliceBatch take_slices(size_t max_count) override { return answers_.take_slices(max_count); }
  void handle_slices_delivered(TimePoint now, const SliceRun& run) override {
    delivered_slice_count_ += run.count;
    responder_.handle_slices_delivered(now, run);
  }
  void handle_slices_lost(const SliceRun& run) override {
    lost_slice_count_ += run.count;
    answers_.handle_slices_lost(run);
  }

  void handle_service_message(TimePoint now, ByteSpan message);

  FaceContext* context_;
  FaceId face_id_;
  FaceInfo* info_;
  std::unique_ptr<Transport> transport_;
  AnswerQueue answers_;
  InterestResponder responder_;
  InterestRequester requester_;
  uint64_t delivered_slice_count_ = 0;
  uint64_t lost_slice_count_ = 0;
};

}  // namespace rankcast
