// What the catalog knows about (name, content ID) pairs.
#pragma once

#include "content/name_record.hpp"
#include "content/store_id.hpp"

namespace rankcast {

struct HolderInfo {
  StoreId store_id;
  std::string label;  ///< Printable ASCII that the origin chose, such as its address.
  bool is_reachable = false;
  bool operator==(const HolderInfo&) const = default;
};

struct ChannelInfo {
  std::string name;
  uint64_t version = 0;     ///< The sequence number of its record.
  PublicKey publisher_key;  ///< It can differ from that of the target.
  bool operator==(const ChannelInfo&) const = default;
};

/// One row of a listing.
struct PublicationInfo {
  Manifest manifest;
  std::vector<HolderInfo> holders;
  std::optional<ChannelInfo> channel;  ///< Set if the row is a channel, and `manifest` its target.
  NameRecord record;  ///< Only in a listing: that of the channel, or else that of `manifest`.
  bool operator==(const PublicationInfo&) const = default;
};

}  // namespace rankcast
