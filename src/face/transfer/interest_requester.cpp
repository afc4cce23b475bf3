#include "face/transfer/interest_requester.hpp"

#include "base/result.hpp"

namespace rankcast {

std::optional<RequestId> InterestRequester::send_interest(TimePoint now, const Interest& interest,
                                                          uint64_t tag) {
  RANKCAST_ASSERT(context_->slice_handler != nullptr && sum_counts(interest.counts) > 0);
  // Half of the neighbor's limit is left for requests that have ended here and are still open there.
  if (requests_.size() >= info_->remote_parameters.max_open_interests / 2) return std::nullopt;
  const FrameUrgency urgency =
      interest.is_urgent || requests_.empty() ? FrameUrgency::kCritical : FrameUrgency::kNormal;
  const RequestId request_id = add_request(interest, tag);
  if (interest.key.content_id != content_id_) {
    content_id_ = interest.key.content_id;
    transport_->send_frame(now, encode_transfer_frame(ContentFrame{content_id_}), urgency);
  }
  transport_->send_frame(now, encode_transfer_frame(InterestFrame{request_id, interest}), urgency);
  return request_id;
}

void InterestRequester::cancel_request(TimePoint now, RequestId request_id) {
  if (requests_.contains(request_id))
    transport_->send_frame(now, encode_transfer_frame(CancelFrame{request_id}), FrameUrgency::kNormal);
}

void InterestRequester::abandon_request(TimePoint now, RequestId request_id) {
  cancel_request(now, request_id);
  remove_request(request_id);
}

void InterestRequester::handle_slice(TimePoint now, RequestId request_id, const ReceivedSlice& slice) {
  if (recent_request_ == requests_.end() || recent_request_->first != request_id)
    recent_request_ = requests_.find(request_id);
  if (recent_request_ == requests_.end()) {
    if (last_completed_request_ && last_completed_request_->first == request_id) {
      context_->slice_handler->handle_spare_slice(face_id_, last_completed_request_->second, slice);
    } else {
      context_->slice_handler->handle_late_slice(face_id_);
    }
    return;
  }
  Request& request = recent_request_->second;
  if (request.remaining_counts[slice.stripe] == 0) {
    context_->slice_handler->handle_spare_slice(face_id_, request.key, slice);
    return;
  }
  const uint64_t tag = request.tag;
  --request.remaining_counts[slice.stripe];
  if (--request.remaining_total == 0) {
    last_completed_request_ = {request_id, request.key};
    remove_request(request_id);
  }
  context_->slice_handler->handle_slice(now, tag, slice);
}

void InterestRequester::handle_frame(TimePoint now, const WaitingFrame& frame) {
  if (const auto tag = find_tag(frame.request_id)) context_->slice_handler->handle_request_waiting(now, *tag);
}

void InterestRequester::handle_frame(TimePoint now, const ReadyFrame& frame) {
  if (const auto tag = find_tag(frame.request_id)) context_->slice_handler->handle_request_ready(now, *tag);
}

void InterestRequester::handle_frame(TimePoint now, const NackFrame& frame) {
  if (const auto tag = find_tag(frame.request_id)) {
    remove_request(frame.request_id);
    context_->slice_handler->handle_nack(now, *tag, frame.nack);
  }
}

RequestId InterestRequester::add_request(const Interest& interest, uint64_t tag) {
  const Request request{tag, interest.key, interest.counts,
                        static_cast<uint16_t>(sum_counts(interest.counts))};
  while (true) {
    const RequestId request_id{next_request_id_++};
    if (requests_.try_emplace(request_id, request).second) return request_id;
  }
}

void InterestRequester::remove_request(RequestId request_id) {
  requests_.erase(request_id);
  recent_request_ = requests_.end();
}

std::optional<uint64_t> InterestRequester::find_tag(RequestId request_id) const {
  const auto request = requests_.find(request_id);
  if (request == requests_.end()) return std::nullopt;
  return request->second.tag;
}

}  // namespace rankcast
