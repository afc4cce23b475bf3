#include "forwarder/revoked_node_files.hpp"

#include <spdlog/spdlog.h>

#include <utility>

#include "base/whole_files.hpp"

namespace rankcast {
namespace {

constexpr const char* kRevocationExtension = ".revocation";
constexpr uint8_t kRevocationFileVersion = 1;
constexpr Duration kRevocationRetryDelay = 10s;

Result<NodeRevocation> read_revocation_file(FileSystem& file_system, const std::filesystem::path& path) {
  const Result<Bytes> bytes = read_whole_file(file_system, path);
  RANKCAST_RETURN_IF_ERROR(bytes);
  ByteReader reader(*bytes);
  const auto version = reader.read_integer<uint8_t>();
  const auto revocation = reader.accept_if_complete(read_node_revocation(reader));
  if (version != kRevocationFileVersion || !revocation ||
      !is_revocation_valid(*revocation, revocation->root_key))
    return make_error(ErrorCode::kIo, "{} is damaged or has another version", path.string());
  return *revocation;
}

Result<> write_revocation_file(const StateDirectoryOptions& options, const NodeRevocation& revocation) {
  Bytes bytes{kRevocationFileVersion};
  ByteWriter writer(bytes);
  write_node_revocation(writer, revocation);
  const std::string root_label = format_hex(revocation.root_key.bytes);
  for (const std::string& label : {options.instance_label, root_label}) {
    if (label.empty()) continue;
    const std::string file_name = fmt::format("{}-{}{}", label, revocation.name, kRevocationExtension);
    RANKCAST_RETURN_IF_ERROR(replace_whole_file(
        *options.file_system, options.directory / kRevokedNodesDirectory / file_name, bytes));
  }
  return options.file_system->sync_directory(options.directory);
}

}  // namespace

Result<std::vector<NodeRevocation>> load_revoked_nodes(const StateDirectoryOptions& options,
                                                       const PublicKey& root_key) {
  const std::filesystem::path directory = options.directory / kRevokedNodesDirectory;
  RANKCAST_RETURN_IF_ERROR(options.file_system->create_directories(directory));
  // The parent need not be readable.
  std::ignore = options.file_system->sync_directory(options.directory.parent_path());
  const auto file_names = options.file_system->list_directory(directory);
  RANKCAST_RETURN_IF_ERROR(file_names);
  std::vector<NodeRevocation> revocations;
  for (const std::string& file_name : *file_names) {
    if (!file_name.ends_with(kRevocationExtension)) continue;
    if (!file_name.starts_with(options.instance_label) && !file_name.starts_with(format_hex(root_key.bytes)))
      continue;
    if (const auto revocation = read_revocation_file(*options.file_system, directory / file_name)) {
      revocations.push_back(*revocation);
    } else {
      spdlog::warn("{}; the revocation is unknown until a neighbor sends it", revocation.error().message);
    }
  }
  return revocations;
}

TimePoint RevokedNodeWriter::poll(TimePoint now) {
  if (now < retry_time_) return retry_time_;
  for (const NodeRevocation& revocation : std::exchange(unwritten_revocations_, {})) {
    tasks_.submit_task(
        0, [options = options_, revocation] { return write_revocation_file(options, revocation); },
        [this, revocation](TimePoint end_time, const Result<>& result) {
          if (result) return;
          if (end_time >= retry_time_) {
            spdlog::error("cannot store the revocation of {} (--state-directory): {}", revocation.name,
                          result.error().message);
          }
          retry_time_ = end_time + kRevocationRetryDelay;
          add_revocation(revocation);
        });
  }
  return kNoDeadline;
}

}  // namespace rankcast
