// The records of the transfer stream: Interests, their replies, and loss reports.
#pragma once

#include <variant>

#include "wire/protocol.hpp"

namespace rankcast {

/// Sets the content of the InterestFrames that follow.
struct ContentFrame {
  ContentId content_id;
  bool operator==(const ContentFrame&) const = default;
};

struct InterestFrame {
  RequestId request_id{};
  Interest interest;  ///< Its content ID is not sent.
  bool operator==(const InterestFrame&) const = default;
};

struct CancelFrame {
  RequestId request_id{};
  bool operator==(const CancelFrame&) const = default;
};

/// Settles the Data packets that follow those of the previous report.
struct LossReportFrame {
  std::vector<uint32_t> run_lengths;  ///< Alternately received and lost packets, starting with received.
  bool operator==(const LossReportFrame&) const = default;

  [[nodiscard]] bool has_loss() const { return run_lengths.size() > 1; }
};

struct WaitingFrame {
  RequestId request_id{};
  bool operator==(const WaitingFrame&) const = default;
};

struct ReadyFrame {
  RequestId request_id{};
  bool operator==(const ReadyFrame&) const = default;
};

struct NackFrame {
  RequestId request_id{};
  Nack nack;
  bool operator==(const NackFrame&) const = default;
};

/// The index of each alternative is its type byte.
using TransferFrame = std::variant<ContentFrame, InterestFrame, CancelFrame, LossReportFrame, WaitingFrame,
                                   ReadyFrame, NackFrame>;

inline constexpr size_t kMaxLossReportRuns = 200;
inline constexpr size_t kMaxTransferFrameBytes = 1024;
inline constexpr Duration kMaxRetryDelay = 10s;

Bytes encode_transfer_frame(const TransferFrame& frame);
std::optional<TransferFrame> parse_transfer_frame(ByteSpan record);

}  // namespace rankcast
