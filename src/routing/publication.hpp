// What the catalog knows about one (name, content ID) pair.
#pragma once

#include "content/certificate.hpp"

namespace rankcast {

struct Publication {
  std::shared_ptr<const Manifest> manifest;
  Certificate certificate;
};

struct HolderInfo {
  StoreId store_id;
  std::string label;  ///< Printable ASCII that the origin chose, such as its address.
  bool is_reachable = false;
  bool operator==(const HolderInfo&) const = default;
};

/// One row of a listing.
struct PublicationInfo {
  Manifest manifest;
  std::vector<HolderInfo> holders;
  bool operator==(const PublicationInfo&) const = default;
};

}  // namespace rankcast
