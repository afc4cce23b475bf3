#include "rollout/fetch_usage.hpp"

namespace rankcast {

FailureCause classify_failure(ErrorCode code) {
  switch (code) {
    case ErrorCode::kUnavailable:
      return FailureCause::kUnavailable;
    case ErrorCode::kNotFound:
      return FailureCause::kNotFound;
    case ErrorCode::kUntrusted:
      return FailureCause::kUntrusted;
    case ErrorCode::kNotEntitled:
      return FailureCause::kNotEntitled;
    case ErrorCode::kIo:
      return FailureCause::kIo;
    default:
      return FailureCause::kOther;
  }
}

void FetchUsage::add_report(const DownloadedBytes& new_bytes, std::optional<FailureCause> failure) {
  bytes.from_routers += new_bytes.from_routers;
  bytes.from_mirrors += new_bytes.from_mirrors;
  if (failure) ++failure_counts.at(static_cast<size_t>(*failure));
}

void FetchUsage::add_usage(const FetchUsage& other) {
  add_report(other.bytes, std::nullopt);
  for (size_t index = 0; index < failure_counts.size(); ++index)
    failure_counts[index] += other.failure_counts[index];
}

}  // namespace rankcast
