// The key files that `keygen` writes, and that `cluster` writes and reads.
#pragma once

#include <filesystem>

namespace rankcast {

inline constexpr const char* kPrivateKeyFileName = "publisher.key";
inline constexpr const char* kPublicKeyFileName = "publisher.pub";
inline constexpr const char* kNetworkKeyFileName = "network.key";

/// Writes all three files or none. Throws CommandError if one of them exists.
void generate_key_files(const std::filesystem::path& directory);

}  // namespace rankcast
