#include "client/output_comparison.hpp"

#include "content/layout.hpp"

namespace rankcast {
namespace {

/// Bounds the time for which a cancellation waits.
constexpr uint64_t kComparedBytesPerTask = 16 * kGenerationBytes;

struct Comparison {
  DiskTasks* tasks;
  File* file;
  uint64_t size_bytes;
  Digest expected_hash;
  std::function<void(TimePoint, bool)> handle_result;
  Sha256 hash;
  Bytes buffer;
  uint64_t offset = 0;
  bool is_readable = true;

  void hash_next_range() {
    const uint64_t end = std::min(size_bytes, offset + kComparedBytesPerTask);
    for (; is_readable && offset < end; offset += buffer.size()) {
      buffer.resize(std::min<uint64_t>(kGenerationBytes, end - offset));
      is_readable = file->read_at(offset, buffer) == buffer.size();
      hash.add_bytes(buffer);
    }
  }
};

void continue_comparison(const std::shared_ptr<Comparison>& comparison) {
  comparison->tasks->run_task(
      DiskQueue::kHash,
      [comparison] {
        comparison->hash_next_range();
        return Result<>{};
      },
      [comparison](TimePoint now) {
        if (comparison->is_readable && comparison->offset < comparison->size_bytes) {
          continue_comparison(comparison);
        } else {
          comparison->handle_result(
              now, comparison->is_readable && comparison->hash.finish_digest() == comparison->expected_hash);
        }
      });
}

}  // namespace

void compare_output(DiskTasks& tasks, File& file, const Manifest& manifest,
                    std::function<void(TimePoint, bool is_equal)> handle_result) {
  continue_comparison(std::make_shared<Comparison>(&tasks, &file, manifest.size_bytes, manifest.content_hash,
                                                   std::move(handle_result)));
}

}  // namespace rankcast
