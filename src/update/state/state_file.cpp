#include "update/state/state_file.hpp"

#include "base/digest.hpp"
#include "base/whole_files.hpp"

namespace rankcast {
namespace {

constexpr uint8_t kStateFileVersion = 2;
constexpr std::string_view kTemporaryFileName = "new";

}  // namespace

Result<std::shared_ptr<File>> write_block_file(FileSystem& file_system, const std::filesystem::path& path,
                                               const BlockSource& write_blocks) {
  RANKCAST_RETURN_IF_ERROR(file_system.remove_file(path));
  auto file = file_system.open_file(path, OpenMode::kReadWriteOrCreate);
  RANKCAST_RETURN_IF_ERROR(file);
  Result<> result;
  uint64_t offset = 0;
  write_blocks([&](ByteSpan block) {
    if (result) result = (*file)->write_at(offset, block);
    offset += block.size();
  });
  RANKCAST_RETURN_IF_ERROR(result);
  return file;
}

Result<std::shared_ptr<File>> write_unsynced_state_file(FileSystem& file_system,
                                                        const std::filesystem::path& path,
                                                        const BlockSource& write_fields) {
  const auto write_container = [&](const BlockHandler& handle_block) {
    Sha256 checksum;
    const BlockHandler add_block = [&](ByteSpan block) {
      checksum.add_bytes(block);
      handle_block(block);
    };
    add_block({&kStateFileVersion, 1});
    write_fields(add_block);
    handle_block(checksum.finish_digest());
  };
  return write_block_file(file_system, path, write_container);
}

Result<> write_state_file(FileSystem& file_system, const std::filesystem::path& path,
                          const BlockSource& write_fields) {
  const std::filesystem::path new_path = path.parent_path() / kTemporaryFileName;
  const Result<> result =
      write_unsynced_state_file(file_system, new_path, write_fields).and_then([](const auto& file) {
        return file->sync_data();
      });
  if (!result) std::ignore = file_system.remove_file(new_path);
  RANKCAST_RETURN_IF_ERROR(result);
  RANKCAST_RETURN_IF_ERROR(file_system.rename_file(new_path, path));
  RANKCAST_RETURN_IF_ERROR(file_system.sync_directory(path.parent_path()));
  return file_system.sync_directory(path.parent_path().parent_path());
}

Result<> write_copied_state_file(FileSystem& file_system, const std::filesystem::path& path,
                                 const std::filesystem::path& copy_path, const BlockSource& write_fields) {
  // An outdated copy would be worse than none.
  RANKCAST_RETURN_IF_ERROR(file_system.remove_file(copy_path));
  RANKCAST_RETURN_IF_ERROR(write_state_file(file_system, path, write_fields));
  if (!write_state_file(file_system, copy_path, write_fields))
    std::ignore = file_system.remove_file(path.parent_path() / kTemporaryFileName);
  return {};
}

Result<Bytes> read_state_file(FileSystem& file_system, const std::filesystem::path& path) {
  Result<Bytes> bytes = read_whole_file(file_system, path);
  if (!bytes && bytes.error().file_cause == FileErrorCause::kDamagedData) return Bytes();
  RANKCAST_RETURN_IF_ERROR(bytes);
  if (bytes->size() <= kDigestBytes) return Bytes();
  const ByteSpan contents = ByteSpan(*bytes).first(bytes->size() - kDigestBytes);
  if (!std::ranges::equal(compute_sha256(contents), ByteSpan(*bytes).last(kDigestBytes))) return Bytes();
  if (contents.front() != kStateFileVersion) {
    return make_error(ErrorCode::kIo, "{} has format version {}, but this release reads only version {}",
                      path.string(), contents.front(), kStateFileVersion);
  }
  bytes->resize(contents.size());
  bytes->erase(bytes->begin());
  return bytes;
}

bool has_state_fields(FileSystem& file_system, const std::filesystem::path& path,
                      const BlockSource& write_fields) {
  Sha256 hash;
  write_fields([&](ByteSpan block) { hash.add_bytes(block); });
  return read_state_file(file_system, path).map([](const Bytes& fields) { return compute_sha256(fields); }) ==
         hash.finish_digest();
}

}  // namespace rankcast
