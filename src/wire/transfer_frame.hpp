// The frames of the transfer layer: Interests and their replies.
#pragma once

#include <variant>

#include "wire/frame_type.hpp"
#include "wire/protocol.hpp"

namespace rankcast {

/// Sets the content of the InterestFrames that follow.
struct ContentFrame {
  static constexpr FrameType kType = FrameType::kContent;
  ContentId content_id;
  bool operator==(const ContentFrame&) const = default;
};

struct InterestFrame {
  static constexpr FrameType kType = FrameType::kInterest;
  RequestId request_id{};
  Interest interest;  ///< Its content ID is not sent.
  bool operator==(const InterestFrame&) const = default;
};

struct CancelFrame {
  static constexpr FrameType kType = FrameType::kCancel;
  RequestId request_id{};
  bool operator==(const CancelFrame&) const = default;
};

struct WaitingFrame {
  static constexpr FrameType kType = FrameType::kWaiting;
  RequestId request_id{};
  bool operator==(const WaitingFrame&) const = default;
};

struct ReadyFrame {
  static constexpr FrameType kType = FrameType::kReady;
  RequestId request_id{};
  bool operator==(const ReadyFrame&) const = default;
};

struct NackFrame {
  static constexpr FrameType kType = FrameType::kNack;
  RequestId request_id{};
  Nack nack;
  bool operator==(const NackFrame&) const = default;
};

using TransferFrame =
    std::variant<ContentFrame, InterestFrame, CancelFrame, WaitingFrame, ReadyFrame, NackFrame>;

inline constexpr Duration kMaxRetryDelay = 10s;

/// Returns whether `record` is a frame that a later release has defined. A receiver skips it.
inline bool is_unknown_frame(ByteSpan record) {
  return !record.empty() && FrameType{record[0]} > FrameType::kNack;
}

Bytes encode_transfer_frame(const TransferFrame& frame);
std::optional<TransferFrame> parse_transfer_frame(ByteSpan record);

}  // namespace rankcast
