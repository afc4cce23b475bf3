#include "library/router_cache.hpp"

#include <fmt/ranges.h>

#include <sstream>

#include "runtime/address_resolution.hpp"
#include "runtime/platform.hpp"

namespace rankcast::client {
namespace {

constexpr std::string_view kCacheHeader = "rankcast-routers 1\n";
constexpr size_t kMaxCacheEntries = 256;

/// The key of a path, and one of its routers.
using CacheEntry = std::pair<std::string, std::string>;

std::string get_cache_key(const Path& path) {
  std::string key =
      fmt::format("{}/{}/{}", fmt::join(path.routers, ","), path.interface_name, path.source_address);
  std::erase(key, ' ');
  return key;
}

/// Returns nullopt if the file has other contents. A power loss can leave it empty.
std::optional<std::vector<CacheEntry>> read_cache_entries(const std::filesystem::path& file_path) {
  std::vector<CacheEntry> entries;
  FileSystem& file_system = get_platform().get_file_system();
  const std::optional<FileStatus> status = file_system.get_status(file_path).value_or(std::nullopt);
  if (!status) return entries;
  if (!status->is_regular_file) return std::nullopt;
  const Result<std::string> text = file_system.read_text_file(file_path);
  if (text == "") return entries;
  if (!text || !text->starts_with(kCacheHeader)) return std::nullopt;
  std::istringstream stream(text->substr(kCacheHeader.size()));
  for (CacheEntry entry; entries.size() < kMaxCacheEntries && stream >> entry.first >> entry.second;)
    entries.push_back(entry);
  return entries;
}

}  // namespace

std::vector<SocketAddress> load_remembered_routers(const Path& path) {
  std::vector<SocketAddress> routers;
  for (const auto& [key, router] :
       read_cache_entries(path.router_cache_path).value_or(std::vector<CacheEntry>{})) {
    const Result<HostAndPort> address = parse_host_and_port(router);
    if (key != get_cache_key(path) || !address) continue;
    if (const Result<IpAddress> ip = parse_ip_address(address->host)) routers.push_back({*ip, address->port});
  }
  return routers;
}

void store_remembered_routers(const Path& path, const std::vector<SocketAddress>& routers) {
  const std::optional<std::vector<CacheEntry>> entries = read_cache_entries(path.router_cache_path);
  if (!entries) return;
  std::string text(kCacheHeader);
  for (const SocketAddress& router : routers)
    text += fmt::format("{} {}\n", get_cache_key(path), router.to_string());
  for (const auto& [key, router] : *entries) {
    if (key != get_cache_key(path)) text += fmt::format("{} {}\n", key, router);
  }
  // Other processes can write the same cache, and a sync would block the network thread.
  const std::string temporary_path =
      fmt::format("{}.{:016x}", path.router_cache_path.string(), static_cast<uint64_t>(generate_node_id()));
  FileSystem& file_system = get_platform().get_file_system();
  const Result<> result =
      file_system.create_directories(path.router_cache_path.parent_path())
          .and_then([&] { return file_system.open_file(temporary_path, OpenMode::kReadWriteOrCreate); })
          .and_then([&](const auto& file) { return file->write_at(0, as_byte_span(text)); })
          .and_then([&] { return file_system.rename_file(temporary_path, path.router_cache_path); });
  if (!result) std::ignore = file_system.remove_file(temporary_path);
}

}  // namespace rankcast::client
