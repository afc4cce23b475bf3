// The file that a publisher offers: hashes it, and then detects a change to the bytes that it serves.
#pragma once

#include "base/file_system.hpp"
#include "base/task_scope.hpp"
#include "content/hash_tree.hpp"

namespace rankcast {

/// Immutable. Several threads may use it at once. It occupies 36 bytes per generation.
struct HashedSource {
  std::filesystem::path path;
  std::shared_ptr<File> file;
  FileStatus status;
  Digest content_hash{};
  HashTree tree;

  /// The CRC-32C of each data generation. It only has to name the cause of a change, because origins verify
  /// the hashes.
  std::vector<uint32_t> checksums;

  /// Fills `destination`, which has the size of the generation or hash page. Fails if the file has changed.
  [[nodiscard]] Result<> read_generation(GenerationIndex index, MutableByteSpan destination) const;
};

/// Reads the file once. Reading, the generation hashes and the content hash each have their own queue.
class SourceHasher {
 public:
  SourceHasher(const std::filesystem::path& path, FileSystem& file_system, Executor& executor);

  /// Empty until hashing has ended. Errors are kIo.
  [[nodiscard]] const std::optional<Result<std::shared_ptr<const HashedSource>>>& get_result() const {
    return result_;
  }
  [[nodiscard]] uint64_t get_size_bytes() const { return source_->status.size_bytes; }
  [[nodiscard]] uint64_t get_hashed_bytes() const { return hashed_bytes_; }

 private:
  void read_chunk(const std::shared_ptr<Bytes>& chunk);
  void hash_generations(const std::shared_ptr<Bytes>& chunk);
  void hash_content(const std::shared_ptr<Bytes>& chunk);
  void finish_hashing();
  void fail_hashing(const Error& error);

  TaskScope tasks_;
  std::shared_ptr<HashedSource> source_ = std::make_shared<HashedSource>();
  std::shared_ptr<Sha256> content_hash_ = std::make_shared<Sha256>();
  std::vector<Digest> generation_hashes_;
  uint64_t read_offset_ = 0;
  uint64_t hashed_bytes_ = 0;
  std::optional<Result<std::shared_ptr<const HashedSource>>> result_;
};

}  // namespace rankcast
