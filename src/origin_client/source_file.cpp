#include "origin_client/source_file.hpp"

#include "wire/crc32c.hpp"

namespace rankcast {
namespace {

constexpr size_t kSourceReadQueue = 0;
constexpr size_t kGenerationHashQueue = 1;
constexpr size_t kContentHashQueue = 2;
constexpr size_t kChunkBytes = 4 * kGenerationBytes;
constexpr size_t kChunkCount = 8;

tl::unexpected<Error> make_change_error(const std::filesystem::path& path) {
  return make_error(ErrorCode::kIo,
                    "{} changed while it was being read; run the command again when the file is complete",
                    path.string());
}

Result<HashedSource> open_source(FileSystem& file_system, const std::filesystem::path& path) {
  // Opening a FIFO would block.
  if (const auto status = file_system.get_status(path).value_or(std::nullopt);
      status && !status->is_regular_file) {
    return make_error(ErrorCode::kIo, "{} is not a regular file", path.string());
  }
  const auto file = file_system.open_file(path, OpenMode::kRead);
  RANKCAST_RETURN_IF_ERROR(file);
  const Result<FileStatus> status = (*file)->get_status();
  RANKCAST_RETURN_IF_ERROR(status);
  if (status->size_bytes > kMaxContentBytes) {
    return make_error(ErrorCode::kIo, "{} has {} bytes; the limit is {}", path.string(), status->size_bytes,
                      kMaxContentBytes);
  }
  return HashedSource{.path = path, .file = *file, .status = *status};
}

Result<> read_exactly(const HashedSource& source, uint64_t offset, MutableByteSpan destination) {
  const Result<size_t> size_bytes = source.file->read_at(offset, destination);
  RANKCAST_RETURN_IF_ERROR(size_bytes);
  if (*size_bytes != destination.size()) return make_change_error(source.path);
  return {};
}

}  // namespace

Result<> HashedSource::read_generation(GenerationIndex index, MutableByteSpan destination) const {
  const ContentLayout layout(status.size_bytes);
  if (layout.is_hash_page(index)) {
    std::ranges::copy(tree.pages[index - layout.get_data_generation_count()], destination.begin());
    return {};
  }
  RANKCAST_RETURN_IF_ERROR(read_exactly(*this, uint64_t{index} * kGenerationBytes, destination));
  const Result<FileStatus> current_status = file->get_status();
  RANKCAST_RETURN_IF_ERROR(current_status);
  if (current_status->size_bytes != status.size_bytes || compute_crc32c(destination, 0) != checksums[index])
    return make_change_error(path);
  return {};
}

SourceHasher::SourceHasher(const std::filesystem::path& path, FileSystem& file_system, Executor& executor)
    : tasks_(executor) {
  tasks_.submit_task(
      kSourceReadQueue, [&file_system, path] { return open_source(file_system, path); },
      [this](TimePoint /*now*/, const Result<HashedSource>& source) {
        if (!source) {
          fail_hashing(source.error());
          return;
        }
        *source_ = *source;
        for (size_t index = 0; index < kChunkCount; ++index) read_chunk(std::make_shared<Bytes>());
        if (get_size_bytes() == 0) finish_hashing();
      });
}

void SourceHasher::read_chunk(const std::shared_ptr<Bytes>& chunk) {
  if (read_offset_ == get_size_bytes()) return;
  chunk->resize(std::min<uint64_t>(kChunkBytes, get_size_bytes() - read_offset_));
  tasks_.submit_task(
      kSourceReadQueue,
      [source = source_, offset = read_offset_, chunk] { return read_exactly(*source, offset, *chunk); },
      [this, chunk](TimePoint /*now*/, const Result<>& result) {
        result ? hash_generations(chunk) : fail_hashing(result.error());
      });
  read_offset_ += chunk->size();
}

void SourceHasher::hash_generations(const std::shared_ptr<Bytes>& chunk) {
  tasks_.submit_task(
      kGenerationHashQueue,
      [chunk] {
        std::vector<uint32_t> checksums;
        for (ByteSpan bytes = *chunk; !bytes.empty();
             bytes = bytes.subspan(std::min(bytes.size(), kGenerationBytes)))
          checksums.push_back(compute_crc32c(bytes.first(std::min(bytes.size(), kGenerationBytes)), 0));
        return std::pair(compute_generation_hashes(*chunk), checksums);
      },
      [this, chunk](TimePoint /*now*/, const auto& result) {
        std::ranges::copy(result.first, std::back_inserter(generation_hashes_));
        std::ranges::copy(result.second, std::back_inserter(source_->checksums));
        hash_content(chunk);
      });
}

void SourceHasher::hash_content(const std::shared_ptr<Bytes>& chunk) {
  tasks_.submit_task(
      kContentHashQueue,
      [content_hash = content_hash_, chunk] {
        content_hash->add_bytes(*chunk);
        return chunk->size();
      },
      [this, chunk](TimePoint /*now*/, size_t size_bytes) {
        hashed_bytes_ += size_bytes;
        hashed_bytes_ == get_size_bytes() ? finish_hashing() : read_chunk(chunk);
      });
}

void SourceHasher::finish_hashing() {
  source_->content_hash = content_hash_->finish_digest();
  source_->tree = build_hash_tree(std::exchange(generation_hashes_, {}));
  tasks_.submit_task(
      kSourceReadQueue, [file = source_->file] { return file->get_status(); },
      [this](TimePoint /*now*/, const Result<FileStatus>& status) {
        if (status == source_->status) {
          result_ = source_;
        } else {
          fail_hashing(status ? make_change_error(source_->path).value() : status.error());
        }
      });
}

void SourceHasher::fail_hashing(const Error& error) {
  result_ = tl::unexpected(error);
  tasks_.discard_completions();
}

}  // namespace rankcast
