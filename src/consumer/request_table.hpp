// The consumer's outstanding Interests. It keeps the counts of their generations and next hops consistent.
#pragma once

#include "consumer/fetch_state.hpp"
#include "face/face_table.hpp"

namespace rankcast {

class RequestTable {
 public:
  /// By tag, which is the order of sending.
  using Requests = std::map<uint64_t, OutstandingRequest>;

  explicit RequestTable(FaceTable& faces) : faces_(&faces) {}

  /// Returns false if the face takes no further request.
  bool send_request(TimePoint now, GenerationFetch& fetch, NextHop& hop, const Interest& interest,
                    RequestKind kind);

  /// `tag` must belong to an outstanding request.
  OutstandingRequest& get_request(uint64_t tag) {
    if (recent_request_ == requests_.end() || recent_request_->first != tag)
      recent_request_ = requests_.find(tag);
    return recent_request_->second;
  }

  /// Counts one slice, and removes the request if it was the last.
  void count_slice(uint64_t tag, StripeIndex stripe);

  /// Sends a Cancel. The request stays until finish_cancellation().
  void cancel_request(TimePoint now, uint64_t tag);

  /// Removes a request whose Cancel is confirmed or has timed out.
  void finish_cancellation(TimePoint now, uint64_t tag);

  /// Removes a request, and cancels it at its face unless it has ended there.
  void remove_request(uint64_t tag);
  void remove_requests(const GenerationFetch& fetch) {
    while (!fetch.request_tags.empty()) remove_request(fetch.request_tags.back());
  }

  /// Returns whether the request waits, and no earlier one waits at the same hop.
  [[nodiscard]] bool is_oldest_waiting_request(uint64_t tag) const;
  [[nodiscard]] const Requests& get_requests() const { return requests_; }

 private:
  FaceTable* faces_;
  Requests requests_;
  Requests::iterator recent_request_ = requests_.end();  // Saves a lookup for most slices.
  uint64_t next_tag_ = 0;
};

}  // namespace rankcast
