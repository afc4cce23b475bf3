// What the catalog knows about origins and about (name, content ID) pairs.
#pragma once

#include "content/manifest.hpp"
#include "content/sealed_key.hpp"
#include "content/store_id.hpp"

namespace rankcast {

inline constexpr size_t kMaxLabelBytes = 64;

struct OriginDescription {
  StoreId store_id;
  uint16_t origin_count = 0;  ///< The value of --origin-count, or 0 if it is not given.
  std::string label;          ///< Shown in listings, such as the listen address. Truncated to 64 bytes.
  SealingKey sealing_key;
  bool operator==(const OriginDescription&) const = default;
};

struct HolderInfo {
  StoreId store_id;
  std::string label;  ///< Printable ASCII that the origin chose, such as its address.
  bool is_reachable = false;
  bool operator==(const HolderInfo&) const = default;
};

struct ChannelInfo {
  std::string name;
  uint64_t version = 0;  ///< The sequence number of its record.
  bool operator==(const ChannelInfo&) const = default;
};

/// One row of a listing.
struct PublicationInfo {
  Manifest manifest;
  std::vector<HolderInfo> holders;
  std::optional<ChannelInfo> channel;  ///< Set if the row is a channel, and `manifest` its target.
  bool operator==(const PublicationInfo&) const = default;
};

/// Truncates `label` to kMaxLabelBytes and replaces each byte that is not printable ASCII with '?'.
std::string sanitize_label(std::string_view label);

}  // namespace rankcast
