// The key files that `keygen` writes, and that `cluster` writes and reads.
#pragma once

#include <filesystem>
#include <optional>

#include "content/keys.hpp"

namespace rankcast {

inline constexpr const char* kPrivateKeyFileName = "publisher.key";
inline constexpr const char* kPublicKeyFileName = "publisher.pub";
inline constexpr const char* kIssuerKeyFileName = "issuer.key";
inline constexpr const char* kNetworkKeyFileName = "network.key";

/// Writes all files or none, and no network key if one exists. Throws CommandError if one of them exists.
void generate_key_files(const std::filesystem::path& directory,
                        const std::optional<NetworkKey>& existing_network_key = {},
                        const std::optional<std::string>& restricted_prefix = {});

}  // namespace rankcast
