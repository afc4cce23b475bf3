// Bounds the memory that all client sessions of a table can occupy together. The limits of one session permit
// about 0.5 MiB, which a client could otherwise multiply by opening thousands of sessions.
#pragma once

#include <map>

#include "base/address.hpp"
#include "base/identifiers.hpp"

namespace rankcast {

class ClientMemoryTable {
 public:
  /// A session below this is never charged or shed. It covers a console at several hundred Mbit/s.
  static constexpr size_t kFreeBytesPerSession = size_t{8} << 10;
  static constexpr size_t kMaxChargedBytes = size_t{24} << 20;

  static size_t get_charge(size_t used_bytes) {
    return used_bytes - std::min(used_bytes, kFreeBytesPerSession);
  }

  void set_charge(const IpAddress& address, FaceId face_id, size_t charge_bytes);

  /// Returns the heaviest face of the heaviest address if the charges exceed kMaxChargedBytes.
  [[nodiscard]] std::optional<FaceId> select_face_to_shed() const;

 private:
  struct AddressCharges {
    size_t total_bytes = 0;
    std::map<FaceId, size_t> face_bytes;
  };

  std::map<IpAddress, AddressCharges> addresses_;
  size_t total_bytes_ = 0;
};

}  // namespace rankcast
