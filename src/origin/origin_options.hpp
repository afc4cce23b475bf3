// The configuration of an origin.
#pragma once

#include <filesystem>
#include <functional>

#include "content/trust_store.hpp"
#include "face/face_options.hpp"

namespace rankcast {

struct ScrubOptions {
  Duration interval = 24h;  ///< From the start of one pass over the store to the start of the next.
  uint64_t bytes_per_second = uint64_t{32} << 20;  ///< 0 disables the scrub.
};

struct OriginOptions {
  FaceTableOptions faces;  ///< Needs Role::kOrigin and an identity. A new store's ID derives from the seed.
  TrustStore trust_store;
  std::vector<SocketAddress> peers;
  std::filesystem::path store_directory;

  /// A directory in memory for the store's witness; see Witness. If it is empty, there is none.
  std::filesystem::path witness_directory;
  uint16_t origin_count = 0;  ///< 0 if unknown.
  std::string label;          ///< Shown in listings, such as the listen address.

  /// The origin accepts and replicates only names under one of these results of parse_name_prefix().
  std::vector<std::string> name_prefixes = {"/"};

  /// Bounds the generations in memory for serving, those that are being read or sent included.
  uint64_t cache_size_bytes = uint64_t{256} << 20;
  ScrubOptions scrub;

  /// Returns the wall clock in microseconds since the Unix epoch. Scheduled releases and the epoch of a
  /// restore use it.
  std::function<uint64_t(TimePoint now)> get_unix_time = [](TimePoint now) {
    return static_cast<uint64_t>(now.time_since_epoch() / 1us);
  };
};

inline bool accepts_name(const OriginOptions& options, std::string_view name) {
  return std::ranges::any_of(options.name_prefixes,
                             [&](const std::string& prefix) { return has_name_prefix(name, prefix); });
}

}  // namespace rankcast
