// The requesting half of the transfer layer. It sends Interests, and passes their slices and replies to the
// node's SliceHandler.
#pragma once

#include <map>

#include "face/face_context.hpp"
#include "face/transport.hpp"
#include "wire/transfer_frame.hpp"

namespace rankcast {

class InterestRequester {
 public:
  /// All references outlive the requester.
  InterestRequester(FaceContext& context, FaceId face_id, const FaceInfo& info, Transport& transport)
      : context_(&context), face_id_(face_id), info_(&info), transport_(&transport) {}
  InterestRequester(const InterestRequester&) = delete;
  InterestRequester& operator=(const InterestRequester&) = delete;

  /// FaceTable describes these three.
  std::optional<RequestId> send_interest(TimePoint now, const Interest& interest, uint64_t tag);
  void cancel_request(TimePoint now, RequestId request_id);
  void abandon_request(TimePoint now, RequestId request_id);

  void handle_slice(TimePoint now, RequestId request_id, const ReceivedSlice& slice);
  void handle_frame(TimePoint now, const WaitingFrame& frame);
  void handle_frame(TimePoint now, const ReadyFrame& frame);
  void handle_frame(TimePoint now, const NackFrame& frame);

  [[nodiscard]] bool has_open_requests() const { return !requests_.empty(); }

 private:
  struct Request {
    uint64_t tag = 0;
    GenerationKey key;
    StripeCounts remaining_counts{};
    uint16_t remaining_total = 0;
  };
  using RequestMap = std::map<RequestId, Request>;

  RequestId add_request(const Interest& interest, uint64_t tag);
  void remove_request(RequestId request_id);

  /// Returns the tag of the request, or nullopt if it has ended.
  [[nodiscard]] std::optional<uint64_t> find_tag(RequestId request_id) const;

  FaceContext* context_;
  FaceId face_id_;
  const FaceInfo* info_;
  Transport* transport_;
  RequestMap requests_;
  RequestMap::iterator recent_request_ = requests_.end();  // Saves a lookup for most slices.
  std::optional<std::pair<RequestId, GenerationKey>> last_completed_request_;  // Spare slices may follow it.
  uint16_t next_request_id_ = 0;
  ContentId content_id_;  // Of the latest ContentFrame.
};

}  // namespace rankcast
