#include "library/router_cache.hpp"

#include <fmt/ranges.h>

#include <fstream>
#include <sstream>

#include "io/address_resolution.hpp"
#include "io/posix_file_system.hpp"
#include "io/system.hpp"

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
  std::error_code error;
  if (!std::filesystem::exists(file_path, error)) return entries;
  if (!std::filesystem::is_regular_file(file_path, error)) return std::nullopt;
  const Result<std::string> text = read_text_file(file_path);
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
  std::error_code error;
  std::filesystem::create_directories(path.router_cache_path.parent_path(), error);
  const std::string temporary_path =
      fmt::format("{}.{:016x}", path.router_cache_path.native(), static_cast<uint64_t>(generate_node_id()));
  std::ofstream file(temporary_path);
  file << kCacheHeader;
  for (const SocketAddress& router : routers)
    file << get_cache_key(path) << ' ' << router.to_string() << '\n';
  for (const auto& [key, router] : *entries) {
    if (key != get_cache_key(path)) file << key << ' ' << router << '\n';
  }
  file.close();
  if (file) std::filesystem::rename(temporary_path, path.router_cache_path, error);
  std::filesystem::remove(temporary_path, error);
}

}  // namespace rankcast::client
