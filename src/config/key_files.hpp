// Loads the key files that the commands take. Errors are ErrorCode::kInvalidArgument and name the file.
#pragma once

#include <filesystem>

#include "content/keys.hpp"
#include "content/trust_store.hpp"
#include "entitlement/token.hpp"
#include "face/face_options.hpp"

namespace rankcast {

Result<NetworkKey> load_network_key(const std::filesystem::path& path);
Result<PrivateKey> load_private_key(const std::filesystem::path& path);

Result<ConsoleKey> load_console_key(const std::filesystem::path& path);
Result<Token> load_token(const std::filesystem::path& path);

/// Loads a value of --identity. Fails if the identity has another role than `role`.
Result<IdentityPointer> load_identity(const std::filesystem::path& path, Role role);

/// Loads a value of --network-key, and enrolls this process with it.
Result<IdentityPointer> load_self_enrolled_identity(const std::filesystem::path& path, Role role);

/// Loads `identity_path` or, if that is empty, `network_key_path`.
Result<IdentityPointer> load_publisher_identity(const std::filesystem::path& identity_path,
                                                const std::filesystem::path& network_key_path);

/// Each specification is a value of --trust: FILE, or FILE=/PREFIX for a key that is limited to a name
/// prefix.
Result<TrustStore> load_trust_store(const std::vector<std::string>& specifications);

struct TrustedKeyText {
  std::string pem;
  std::string name_prefix;
};

/// Reads and validates one such specification, for a caller that needs it more than once. A pipe can be read
/// only once.
Result<TrustedKeyText> read_trusted_key(std::string_view specification,
                                        const std::filesystem::path& base_directory = {});

/// Loads one such specification. A relative FILE is relative to `base_directory`.
Result<> add_trusted_key(TrustStore& trust_store, std::string_view specification,
                         const std::filesystem::path& base_directory);

/// Returns options with a random node ID and a random seed from the kernel.
FaceTableOptions make_face_options(Role role, const IdentityPointer& identity = nullptr);

}  // namespace rankcast
