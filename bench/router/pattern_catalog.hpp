// The published contents, as one sequence of units. A unit is a generation. Unit i has the bytes of the
// pattern from offset 16 * i, so all units differ, and the expected bytes still fit the CPU cache.
#pragma once

#include <memory>

#include "content/manifest.hpp"
#include "wire/slice.hpp"

namespace rankcast {

class PatternCatalog {
 public:
  /// The contents have one size, which is a multiple of kGenerationBytes or less than one generation. Throws
  /// std::runtime_error otherwise, or if `pattern` is too short for them.
  PatternCatalog(std::vector<std::shared_ptr<const Manifest>> manifests, std::vector<std::string> names,
                 Bytes pattern);

  [[nodiscard]] size_t get_unit_count() const { return manifests_.size() * units_per_content_; }
  [[nodiscard]] size_t get_unit_size() const { return unit_bytes_; }
  [[nodiscard]] GenerationKey get_key(size_t unit_index) const {
    return {manifests_[unit_index / units_per_content_]->content_id,
            static_cast<GenerationIndex>(unit_index % units_per_content_)};
  }
  [[nodiscard]] const std::string& get_name(size_t unit_index) const {
    return names_[unit_index / units_per_content_];
  }

  /// Returns the content bytes in `slice`, or nullopt if its payload is not the segment or the combination
  /// that its header declares. Thread-safe.
  [[nodiscard]] std::optional<size_t> verify_slice(size_t unit_index, const ReceivedSlice& slice) const;

 private:
  std::vector<std::shared_ptr<const Manifest>> manifests_;
  std::vector<std::string> names_;
  mutable Bytes pattern_;  // StripeView needs mutable bytes, but only reads them.
  size_t unit_bytes_;
  size_t units_per_content_;
};

}  // namespace rankcast
