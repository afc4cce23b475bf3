// The stored generations of one content, each in a slot after its checksum. Generation i has slot i of a
// sparse file. Where holes can occupy space, the slots are in the order of arrival, and a table in a second
// file has the generation of each. The methods can block, and are thread-safe.
#pragma once

#include <map>
#include <mutex>

#include "base/file_system.hpp"
#include "base/identifiers.hpp"
#include "coding/generation.hpp"

namespace rankcast {

class PreloadFile {
 public:
  /// `table` is nullptr for a sparse file. A table that is damaged or lost only causes misses.
  PreloadFile(std::shared_ptr<File> file, std::shared_ptr<File> table);

  /// It does not check the bytes of the generation.
  [[nodiscard]] bool has_generation(GenerationIndex index) const;

  /// Returns nullptr if the generation is missing or damaged.
  [[nodiscard]] std::shared_ptr<const Generation> read_generation(const GenerationKey& key,
                                                                  size_t size_bytes) const;
  Result<> write_generation(const GenerationKey& key, ByteSpan bytes);
  [[nodiscard]] uint64_t count_stored_bytes(bool counts_holes) const;
  [[nodiscard]] bool has_table() const { return table_ != nullptr; }

 private:
  [[nodiscard]] std::optional<uint64_t> find_slot(GenerationIndex index) const;
  Result<uint64_t> allocate_slot(GenerationIndex index);

  std::shared_ptr<File> file_;
  std::shared_ptr<File> table_;
  mutable std::mutex mutex_;
  std::map<GenerationIndex, uint64_t> slots_;
  uint64_t slot_count_ = 0;
};

}  // namespace rankcast
