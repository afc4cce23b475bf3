#include "face/transfer/interest_responder.hpp"

namespace rankcast {
namespace {

/// The reason is that of an unknown content. The delay is about the time that a client needs to prove a
/// token.
constexpr Nack kRestrictedContentNack{NackReason::kNoRoute, 100ms};

}  // namespace

bool InterestResponder::handle_frame(TimePoint /*now*/, const ContentFrame& frame) {
  content_id_ = frame.content_id;
  return true;
}

bool InterestResponder::handle_frame(TimePoint now, InterestFrame frame) {
  frame.interest.key.content_id = content_id_;
  if (context_->options.hooks.edit_interest) context_->options.hooks.edit_interest(frame.interest);
  if (!answers_->add_interest(frame.request_id, frame.interest)) return false;
  if (context_->interest_handler == nullptr) {
    reject_interest(now, frame.request_id, {NackReason::kInvalid});
  } else if (answers_->get_interests().size() >
             context_->get_parameters(info_->remote_role).max_open_interests) {
    context_->counters.count_drop(FaceDropReason::kInterestLimit);
    reject_interest(now, frame.request_id, {NackReason::kOverloaded});
  } else if (!is_allowed(frame.interest.key)) {
    reject_interest(now, frame.request_id, kRestrictedContentNack);
  } else {
    context_->interest_handler->handle_interest(now, face_id_, frame.request_id, frame.interest);
  }
  OpenInterest* open_interest = answers_->find_interest(frame.request_id);
  if (open_interest != nullptr && open_interest->is_waiting()) {
    open_interest->is_waiting_announced = true;
    transport_->send_frame(now, encode_transfer_frame(WaitingFrame{frame.request_id}),
                           FrameUrgency::kDeferrable);
  }
  return true;
}

bool InterestResponder::handle_frame(TimePoint now, const CancelFrame& frame) {
  const OpenInterest* open_interest = answers_->find_interest(frame.request_id);
  if (open_interest == nullptr) return true;
  const bool was_waiting = open_interest->is_waiting();
  const GenerationKey key = open_interest->interest.key;
  reject_interest(now, frame.request_id, {NackReason::kCancelled, {}});
  if (was_waiting) context_->interest_handler->handle_cancel(now, face_id_, frame.request_id, key);
  return true;
}

void InterestResponder::answer_interest(TimePoint now, RequestId request_id,
                                        std::shared_ptr<const SliceSource> source) {
  OpenInterest* open_interest = answers_->find_interest(request_id);
  if (open_interest == nullptr) return;
  if (!is_allowed(open_interest->interest.key)) {
    reject_interest(now, request_id, kRestrictedContentNack);
    return;
  }
  if (source->may_omit_stripes()) AnswerQueue::truncate_interest(*open_interest, source->get_ranks());
  if (context_->options.hooks.wrap_source) source = context_->options.hooks.wrap_source(std::move(source));
  answers_->answer_interest(*open_interest, std::move(source));
  if (open_interest->is_waiting()) {
    if (open_interest->source->is_verified()) reject_interest(now, request_id, {NackReason::kInvalid});
  } else if (open_interest->is_waiting_announced) {
    open_interest->is_waiting_announced = false;
    transport_->send_frame(now, encode_transfer_frame(ReadyFrame{request_id}), FrameUrgency::kDeferrable);
  }
}

void InterestResponder::handle_slices_delivered(TimePoint now, const SliceRun& run) {
  if (!answers_->handle_slices_delivered(run)) return;
  transport_->send_frame(now, encode_transfer_frame(NackFrame{run.request_id, {NackReason::kCancelled, {}}}),
                         FrameUrgency::kCritical);
}

void InterestResponder::mark_memory_bound(RequestId request_id) {
  if (OpenInterest* open_interest = answers_->find_interest(request_id))
    open_interest->interest.is_memory_bound = true;
}

void InterestResponder::reject_interest(TimePoint now, RequestId request_id, const Nack& nack) {
  OpenInterest* open_interest = answers_->find_interest(request_id);
  if (open_interest == nullptr) return;
  answers_->remove_interest(*open_interest);
  if (info_->is_incoming_client() &&
      (nack.reason == NackReason::kOverloaded || nack.reason == NackReason::kCancelled)) {
    throttle_.count_wasted_interest(now, answers_->get_sent_count());
  }
  transport_->send_frame(now, encode_transfer_frame(NackFrame{request_id, nack}), FrameUrgency::kCritical);
}

void InterestResponder::shed_answers(TimePoint now, size_t retained_count, const Nack& nack) {
  std::vector<std::pair<uint32_t, RequestId>> answered;
  for (const auto& [request_id, open_interest] : answers_->get_interests()) {
    if (!open_interest.is_waiting()) answered.emplace_back(open_interest.serial_number, request_id);
  }
  std::ranges::sort(answered);
  for (size_t index = retained_count; index < answered.size(); ++index)
    reject_interest(now, answered[index].second, nack);
}

void InterestResponder::cancel_waiting_interests(TimePoint now) {
  for (const auto& [request_id, open_interest] : answers_->get_interests()) {
    if (open_interest.is_waiting())
      context_->interest_handler->handle_cancel(now, face_id_, request_id, open_interest.interest.key);
  }
}

}  // namespace rankcast
