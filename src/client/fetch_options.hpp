// The configuration of one fetch.
#pragma once

#include "client/path_options.hpp"
#include "face/face_options.hpp"
#include "names/resolve_options.hpp"

namespace rankcast {

class Credentials;
class TrustStore;

/// Fills 10 Gbit/s at a round trip of 100 ms without loss.
inline constexpr uint64_t kDefaultWindowLimitBytes = uint64_t{256} << 20;

struct FetchOptions {
  FaceTableOptions faces;
  std::string name;  ///< NAME or NAME@CONTENT_ID.
  std::shared_ptr<const TrustStore> trust_store;
  std::vector<PathOptions> paths;
  Duration timeout = 60s;                ///< The longest time without progress.
  std::optional<Duration> deadline;      ///< The longest total time, pauses included.
  std::optional<double> rate_limit_bps;  ///< Limits the IP bits per second that all routers send.
  bool is_background = false;            ///< See CongestionController::set_background().
  uint64_t window_limit_bytes =
      kDefaultWindowLimitBytes;  ///< Limits the memory of the generations in flight.
  ResolveOptions resolve;

  /// How long the sessions stay open for FetchNode::start_next_fetch() after this fetch has succeeded.
  Duration keep_alive_time{};

  /// Runs before each FetchOutput::begin_content(), unless it is empty.
  std::function<void(const Manifest&, uint64_t sequence_number)> prepare_output;
  std::shared_ptr<Credentials> credentials;  ///< For a restricted name.
};

}  // namespace rankcast
