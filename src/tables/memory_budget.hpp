// Accounts for the memory under --cache-size. A charge follows its object, so a generation counts until the
// last face has released it, on whichever thread that happens.
#pragma once

#include <atomic>
#include <cstdint>
#include <memory>

namespace rankcast {

class MemoryBudget {
 public:
  struct ChargeReleaser {
    uint64_t size_bytes;
    void operator()(MemoryBudget* budget) const { budget->used_bytes_ -= size_bytes; }
  };
  using Charge = std::unique_ptr<MemoryBudget, ChargeReleaser>;

  explicit MemoryBudget(uint64_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}

  /// Always succeeds. The caller checks can_fit() first unless it draws on reserved capacity.
  Charge charge_bytes(uint64_t size_bytes) {
    used_bytes_ += size_bytes;
    return {this, ChargeReleaser{size_bytes}};
  }

  [[nodiscard]] bool can_fit(uint64_t size_bytes) const {
    return used_bytes_ + size_bytes <= capacity_bytes_;
  }
  [[nodiscard]] uint64_t get_used_bytes() const { return used_bytes_; }
  [[nodiscard]] uint64_t get_capacity_bytes() const { return capacity_bytes_; }
  void set_capacity(uint64_t capacity_bytes) { capacity_bytes_ = capacity_bytes; }

 private:
  uint64_t capacity_bytes_;
  std::atomic<uint64_t> used_bytes_ = 0;
};

/// Returns a pointer to `object` with a new reference count, whose last owner releases `charge`.
template <class Object>
std::shared_ptr<Object> attach_charge(std::shared_ptr<Object> object, MemoryBudget::Charge charge) {
  using Owner = std::pair<MemoryBudget::Charge, std::shared_ptr<Object>>;
  const auto owner = std::make_shared<Owner>(std::move(charge), std::move(object));
  return {owner, owner->second.get()};
}

}  // namespace rankcast
