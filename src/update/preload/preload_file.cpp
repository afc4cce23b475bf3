#include "update/preload/preload_file.hpp"

#include "base/digest.hpp"
#include "base/geometry.hpp"
#include "base/serialization.hpp"

namespace rankcast {
namespace {

uint64_t get_slot_offset(uint64_t slot) { return slot * (kDigestBytes + kGenerationBytes); }

/// Returns zeros for an empty slot.
Digest read_slot_checksum(File& file, std::optional<uint64_t> slot) {
  Digest checksum{};
  return slot && file.read_at(get_slot_offset(*slot), checksum) ? checksum : Digest{};
}

Digest compute_slot_checksum(const GenerationKey& key, ByteSpan bytes) {
  Bytes prefix(key.content_id.bytes.begin(), key.content_id.bytes.end());
  ByteWriter(prefix).write_integer(uint64_t{key.index});
  Sha256 hash;
  hash.add_bytes(prefix);
  hash.add_bytes(bytes);
  return hash.finish_digest();
}

/// A slot is not aligned, and a write that covers only a part of an unreadable block fails.
void erase_unreadable_blocks(File& file, uint64_t begin, uint64_t end) {
  constexpr size_t kBlockBytes = 4096;
  Bytes block(kBlockBytes);
  for (uint64_t offset = begin - (begin % kBlockBytes); offset < end; offset += kBlockBytes) {
    if (!file.read_at(offset, block)) std::ignore = file.erase_range(offset, kBlockBytes);
  }
}

}  // namespace

PreloadFile::PreloadFile(std::shared_ptr<File> file, std::shared_ptr<File> table)
    : file_(std::move(file)), table_(std::move(table)) {
  if (!table_) return;
  // Each entry but the last has a slot in the file.
  const uint64_t max_slot_count =
      (file_->get_status().value_or(FileStatus()).size_bytes / get_slot_offset(1)) + 1;
  Bytes entries(max_slot_count * sizeof(uint32_t));
  const Result<size_t> table_bytes = table_->read_at(0, entries);
  if (!table_bytes && table_bytes.error().file_cause == FileErrorCause::kDamagedData)
    std::ignore = table_->set_size(0);
  const size_t entry_count = table_bytes.value_or(0) / sizeof(uint32_t);
  for (ByteReader reader(entries); slot_count_ < entry_count; ++slot_count_)
    slots_.try_emplace(reader.read_integer<uint32_t>(), slot_count_);
}

std::optional<uint64_t> PreloadFile::find_slot(GenerationIndex index) const {
  if (!table_) return index;
  const std::scoped_lock lock(mutex_);
  const auto slot = slots_.find(index);
  return slot == slots_.end() ? std::nullopt : std::optional(slot->second);
}

Result<uint64_t> PreloadFile::allocate_slot(GenerationIndex index) {
  if (!table_) return index;
  const std::scoped_lock lock(mutex_);
  if (const auto slot = slots_.find(index); slot != slots_.end()) return slot->second;
  Bytes entry;
  ByteWriter(entry).write_integer(uint32_t{index});
  RANKCAST_RETURN_IF_ERROR(table_->write_at(slot_count_ * sizeof(uint32_t), entry));
  return slots_[index] = slot_count_++;
}

bool PreloadFile::has_generation(GenerationIndex index) const {
  return read_slot_checksum(*file_, find_slot(index)) != Digest{};
}

std::shared_ptr<const Generation> PreloadFile::read_generation(const GenerationKey& key,
                                                               size_t size_bytes) const {
  const std::optional<uint64_t> slot = find_slot(key.index);
  const Digest checksum = read_slot_checksum(*file_, slot);
  if (!slot || checksum == Digest{}) return nullptr;
  auto generation = Generation::allocate(size_bytes);
  if (file_->read_at(get_slot_offset(*slot) + kDigestBytes, generation->get_mutable_bytes()).value_or(0) !=
          size_bytes ||
      checksum != compute_slot_checksum(key, generation->get_bytes())) {
    return nullptr;
  }
  return generation;
}

Result<> PreloadFile::write_generation(const GenerationKey& key, ByteSpan bytes) {
  const Result<uint64_t> slot = allocate_slot(key.index);
  RANKCAST_RETURN_IF_ERROR(slot);
  const uint64_t offset = get_slot_offset(*slot);
  const auto write_slot = [&] {
    return file_->write_at(offset, compute_slot_checksum(key, bytes)).and_then([&] {
      return file_->write_at(offset + kDigestBytes, bytes);
    });
  };
  Result<> result = write_slot();
  if (!result && result.error().file_cause == FileErrorCause::kDamagedData) {
    // The write of an adjacent slot must not repair a common block between its check and its erasure.
    const std::scoped_lock lock(mutex_);
    erase_unreadable_blocks(*file_, offset, offset + kDigestBytes + bytes.size());
    result = write_slot();
  }
  RANKCAST_RETURN_IF_ERROR(result);
  file_->start_writeback(offset, kDigestBytes + bytes.size());
  return {};
}

uint64_t PreloadFile::count_stored_bytes(bool counts_holes) const {
  const uint64_t size_bytes = file_->get_status().value_or(FileStatus()).size_bytes;
  uint64_t stored_bytes = 0;
  for (uint64_t slot = 0; get_slot_offset(slot) < size_bytes; ++slot) {
    if (counts_holes || read_slot_checksum(*file_, slot) != Digest{})
      stored_bytes += std::min(get_slot_offset(slot + 1), size_bytes) - get_slot_offset(slot);
  }
  return stored_bytes;
}

}  // namespace rankcast
