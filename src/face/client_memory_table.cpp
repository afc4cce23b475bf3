#include "face/client_memory_table.hpp"

#include <algorithm>
#include <utility>

namespace rankcast {

void ClientMemoryTable::set_charge(const IpAddress& address, FaceId face_id, size_t charge_bytes) {
  AddressCharges& charges = addresses_[address];
  const size_t previous_bytes = std::exchange(charges.face_bytes[face_id], charge_bytes);
  charges.total_bytes = charges.total_bytes - previous_bytes + charge_bytes;
  total_bytes_ = total_bytes_ - previous_bytes + charge_bytes;
  if (charge_bytes == 0) charges.face_bytes.erase(face_id);
  if (charges.face_bytes.empty()) addresses_.erase(address);
}

std::optional<FaceId> ClientMemoryTable::select_face_to_shed() const {
  if (total_bytes_ <= kMaxChargedBytes) return std::nullopt;
  const auto address =
      std::ranges::max_element(addresses_, {}, [](const auto& entry) { return entry.second.total_bytes; });
  return std::ranges::max_element(address->second.face_bytes, {},
                                  [](const auto& entry) { return entry.second; })
      ->first;
}

}  // namespace rankcast
