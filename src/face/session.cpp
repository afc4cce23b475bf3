#include "face/session.hpp"

#include <climits>

namespace rankcast {

Session::Session(FaceContext& context, FaceId face_id, FaceInfo& info, const TransportFactory& make_transport)
    : context_(&context),
      face_id_(face_id),
      info_(&info),
      transport_(make_transport(*this)),
      answers_(context, info),
      responder_(context, face_id, info, *transport_, answers_),
      requester_(context, face_id, info, *transport_) {}

bool Session::handle_frame(TimePoint now, ByteSpan frame) {
  if (is_unknown_frame(frame)) {
    context_->counters.count_drop(FaceDropReason::kUnsupportedRecord);
    return true;
  }
  const auto dispatch_frame = [&](const auto& fields) {
    if constexpr (requires { responder_.handle_frame(now, fields); }) {
      return responder_.handle_frame(now, fields);
    } else {
      requester_.handle_frame(now, fields);
      return true;
    }
  };
  const auto parsed_frame = parse_transfer_frame(frame);
  return parsed_frame && std::visit(dispatch_frame, *parsed_frame);
}

bool Session::handle_message(TimePoint now, MessageChannel channel, ByteSpan message) {
  if (!context_->is_anonymous(*info_) || is_open_to_clients(channel)) {
    if (channel == MessageChannel::kService && info_->is_outgoing) handle_service_message(now, message);
    context_->notify_listeners(&FaceListener::handle_message, now, face_id_, channel, message);
    return true;
  }
  if (is_reserved_for_nodes(channel)) return false;
  context_->counters.count_drop(FaceDropReason::kUnsupportedRecord);
  return true;
}

void Session::handle_service_message(TimePoint now, ByteSpan message) {
  const std::optional<ServiceMessage> fields = parse_service_message(message);
  const auto* status = fields ? std::get_if<ServiceStatus>(&*fields) : nullptr;
  if (status == nullptr) return;
  const double rate_pps = static_cast<double>(status->start_rate_bps) / CHAR_BIT / kSliceBytes;
  if (rate_pps > 0 &&
      (info_->service.is_waiting() || rate_pps > transport_->get_link_estimate().delivery_rate_pps))
    transport_->resume_at_rate(rate_pps);
  info_->service = {status->state, now + status->start_delay, now + status->finish_delay};
}

}  // namespace rankcast
