// The packets of Baseline::kPerRequestTimers, which bypass the faces. As in NDN, one request datagram names
// one slice and one reply datagram answers it. A reply is the request, then the coefficients and the slice.
#pragma once

#include <cstring>
#include <optional>

#include "face/face_events.hpp"

namespace rankcast::testbed {

/// It travels in its memory representation, because it never leaves the simulator.
struct SliceRequest {
  static constexpr uint8_t kPacketType = 100;  ///< The product's protocol does not use it.

  uint8_t packet_type = kPacketType;
  StripeIndex stripe = 0;
  uint16_t slice_index = 0;  ///< Among the router's slices of the stripe.
  GenerationKey key;

  auto operator<=>(const SliceRequest&) const = default;
};
static_assert(std::has_unique_object_representations_v<SliceRequest>);

inline constexpr size_t kSliceReplyBytes = sizeof(SliceRequest) + kGenerationSize + kSliceBytes;

/// Accepts a request or a reply.
inline std::optional<SliceRequest> parse_slice_request(ByteSpan datagram) {
  if (datagram.size() < sizeof(SliceRequest) || datagram[0] != SliceRequest::kPacketType) return std::nullopt;
  SliceRequest request;
  std::memcpy(&request, datagram.data(), sizeof request);
  return request.stripe < kStripeCount ? std::optional(request) : std::nullopt;
}

}  // namespace rankcast::testbed
