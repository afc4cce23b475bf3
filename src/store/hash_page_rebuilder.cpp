#include "store/hash_page_rebuilder.hpp"

#include "store/hash_page_search.hpp"

namespace rankcast {
namespace {

constexpr size_t kRebuildBatchGenerationCount = 32;

}  // namespace

Result<RebuildState> HashPageRebuilder::rebuild_page(GenerationIndex page_index) {
  if (std::exchange(page_index_, page_index) != page_index) {
    versions_.clear();
    next_data_index_ = 0;
    Bytes page(files_.get_layout().get_generation_size(page_index));
    if (files_.read_mirrored_page(page_index, page) &&
        files_.get_expected_hash(page_index) == compute_sha256(page))
      return write_page(page_index, page);
  }
  // Each level costs 256 times the reads of the level above, so the data comes last.
  const bool needs_data = versions_.size() == files_.get_layout().find_level(page_index);
  if (needs_data && hash_data_batch(page_index)) return RebuildState::kInProgress;
  versions_.push_back(derive_slots(page_index, versions_.size()));
  const Result<Digest> expected_hash = files_.get_expected_hash(page_index);
  const auto page = expected_hash ? search_hash_page(versions_, *expected_hash) : std::nullopt;
  if (!page && !needs_data) return RebuildState::kInProgress;
  if (page) return write_page(page_index, *page);
  page_index_.reset();
  unrecovered_page_ = expected_hash ? std::optional(PageVersions{*expected_hash, versions_}) : std::nullopt;
  return RebuildState::kUnrecoverable;
}

Result<RebuildState> HashPageRebuilder::write_page(GenerationIndex page_index, ByteSpan page) {
  page_index_.reset();
  return files_.write_generation(page_index, page).map([] { return RebuildState::kWritten; });
}

bool HashPageRebuilder::hash_data_batch(GenerationIndex page_index) {
  const ContentLayout& layout = files_.get_layout();
  GenerationRange range = layout.get_children(page_index);
  while (layout.is_hash_page(range.begin))
    range = {layout.get_children(range.begin).begin, layout.get_children(range.end - 1).end};
  next_data_index_ = std::max(next_data_index_, range.begin);
  Bytes buffer(kGenerationBytes);
  size_t hashed_count = 0;
  for (; next_data_index_ < range.end && hashed_count < kRebuildBatchGenerationCount; ++next_data_index_) {
    if (data_hashes_.contains(next_data_index_)) continue;
    const Result<ByteSpan> bytes = files_.read_unverified(next_data_index_, buffer);
    data_hashes_[next_data_index_] = bytes ? compute_sha256(*bytes) : Digest{};
    ++hashed_count;
  }
  return hashed_count > 0;
}

std::vector<Digest> HashPageRebuilder::derive_slots(GenerationIndex page_index, size_t depth) const {
  const auto [begin, end] = files_.get_layout().get_children(page_index);
  std::vector<Digest> slots(end - begin);
  if (depth > 0) {
    for (GenerationIndex index = begin; index < end; ++index)
      slots[index - begin] = derive_hash(index, depth - 1);
    return slots;
  }
  // A truncated page still yields its first slots.
  Bytes page(slots.size() * kDigestBytes);
  std::ignore = files_.read_unverified(page_index, page);
  ByteReader reader(page);
  for (Digest& slot : slots) slot = reader.read_array<kDigestBytes>();
  return slots;
}

Digest HashPageRebuilder::derive_hash(GenerationIndex index, size_t depth) const {
  if (!files_.get_layout().is_hash_page(index)) return data_hashes_.at(index);
  Sha256 hash;
  for (const Digest& slot : derive_slots(index, depth)) {
    if (slot == Digest{}) return {};
    hash.add_bytes(slot);
  }
  return hash.finish_digest();
}

}  // namespace rankcast
