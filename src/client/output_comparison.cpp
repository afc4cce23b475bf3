#include "client/output_comparison.hpp"

#include "base/sha256_batch.hpp"
#include "client/read_queue.hpp"
#include "content/hash_tree.hpp"

namespace rankcast {
namespace {

/// Two generations hash in about the time of one.
constexpr GenerationIndex kGenerationsPerHashBatch = 2;

/// Leaves the hashes of unreadable generations unchanged.
void hash_file_generations(File& file, uint64_t size_bytes, GenerationIndex begin, GenerationIndex end,
                           std::span<Digest> hashes) {
  const auto buffer = std::make_unique_for_overwrite<uint8_t[]>(kGenerationsPerHashBatch * kGenerationBytes);
  for (GenerationIndex index = begin; index < end; index += kGenerationsPerHashBatch) {
    const uint64_t offset = uint64_t{index} * kGenerationBytes;
    const uint64_t end_offset = uint64_t{std::min(end, index + kGenerationsPerHashBatch)} * kGenerationBytes;
    const MutableByteSpan bytes(buffer.get(), std::min(size_bytes, end_offset) - offset);
    if (file.read_at(offset, bytes) != bytes.size()) return;
    std::ranges::copy(compute_generation_hashes(bytes), hashes.subspan(index).begin());
  }
}

}  // namespace

void compare_output(DiskTasks& tasks, File& file, const Manifest& manifest,
                    std::function<void(TimePoint, bool is_equal)> handle_result) {
  const auto hashes =
      std::make_shared<std::vector<Digest>>(ContentLayout(manifest.size_bytes).get_data_generation_count());
  const auto hash_batch = [&file, hashes, size_bytes = manifest.size_bytes](GenerationIndex begin,
                                                                            GenerationIndex end) {
    hash_file_generations(file, size_bytes, begin, end, *hashes);
    return Result<>();
  };
  tasks.get_read_queue().read_generations(
      file, 0, hashes->size(), hash_batch,
      [hashes, root = manifest.tree_root, handle_result = std::move(handle_result)](TimePoint now) {
        handle_result(now, build_hash_tree(*hashes).root == root);
      });
}

}  // namespace rankcast
