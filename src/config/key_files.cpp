#include "config/key_files.hpp"

#include "base/log.hpp"
#include "content/name.hpp"
#include "runtime/platform.hpp"

namespace rankcast {
namespace {

template <class Parser>
std::invoke_result_t<Parser, std::string_view> load_key(const std::filesystem::path& path, Parser parse_key) {
  const Result<std::string> text = get_platform().get_file_system().read_text_file(path);
  if (!text) return make_error(ErrorCode::kInvalidArgument, "{}", text.error().message);
  auto key = parse_key(*text);
  if (!key) return make_error(ErrorCode::kInvalidArgument, "{}: {}", path.string(), key.error().message);
  return key;
}

template <class Key>
Result<Key> load_secret_key(const std::filesystem::path& path, Result<Key> (*parse_key)(std::string_view)) {
  using std::filesystem::perms;
  Result<Key> key = load_key(path, parse_key);
  std::error_code error;
  if (key && (std::filesystem::status(path, error).permissions() & perms::others_read) != perms::none) {
    log_message(LogLevel::kWarning, "every user can read the secret key {}; restrict it with chmod 600",
                path.string());
  }
  return key;
}

}  // namespace

Result<NetworkKey> load_network_key(const std::filesystem::path& path) {
  return load_secret_key(path, parse_network_key);
}

Result<PrivateKey> load_private_key(const std::filesystem::path& path) {
  return load_secret_key(path, parse_private_key_pem);
}

Result<ConsoleKey> load_console_key(const std::filesystem::path& path) {
  // The error of a missing file would print the secret.
  if (parse_console_key(path.string()))
    return make_error(ErrorCode::kInvalidArgument,
                      "expected the path of a console key's file, found the key");
  return load_secret_key(path, parse_console_key);
}

Result<Token> load_token(const std::filesystem::path& path) { return load_key(path, parse_token_text); }

Result<IdentityPointer> load_identity(const std::filesystem::path& path, Role role) {
  Result<IdentityPointer> identity = load_secret_key(path, parse_identity);
  RANKCAST_RETURN_IF_ERROR(identity);
  const NodeCertificate& certificate = (*identity)->get_certificate();
  if (certificate.role == role) return identity;
  return make_error(
      ErrorCode::kInvalidArgument,
      "{}: the identity {} has the role {}; this command needs one from `rankcast enroll --role {}`",
      path.string(), certificate.name, to_string(certificate.role), to_string(role));
}

Result<IdentityPointer> load_self_enrolled_identity(const std::filesystem::path& path, Role role) {
  return load_network_key(path).map([role](const NetworkKey& key) { return enroll_self(key, role); });
}

Result<IdentityPointer> load_publisher_identity(const std::filesystem::path& identity_path,
                                                const std::filesystem::path& network_key_path) {
  return identity_path.empty() ? load_self_enrolled_identity(network_key_path, Role::kPublisher)
                               : load_identity(identity_path, Role::kPublisher);
}

Result<TrustedKeyText> read_trusted_key(std::string_view specification,
                                        const std::filesystem::path& base_directory) {
  const size_t separator_index = specification.find("=/");
  const Result<std::string> name_prefix = parse_name_prefix(
      separator_index == std::string_view::npos ? "/" : specification.substr(separator_index + 1));
  RANKCAST_RETURN_IF_ERROR(name_prefix);
  return load_key(base_directory / specification.substr(0, separator_index), [&](std::string_view text) {
    return TrustStore().add_keys_pem(text, *name_prefix).map([&] {
      return TrustedKeyText{std::string(text), *name_prefix};
    });
  });
}

Result<> add_trusted_key(TrustStore& trust_store, std::string_view specification,
                         const std::filesystem::path& base_directory) {
  return read_trusted_key(specification, base_directory).and_then([&](const TrustedKeyText& key) {
    return trust_store.add_keys_pem(key.pem, key.name_prefix);
  });
}

Result<TrustStore> load_trust_store(const std::vector<std::string>& specifications) {
  TrustStore trust_store;
  for (const std::string& specification : specifications) {
    RANKCAST_RETURN_IF_ERROR(add_trusted_key(trust_store, specification, {}));
  }
  return trust_store;
}

FaceTableOptions make_face_options(Role role, const IdentityPointer& identity) {
  return {.role = role,
          .node_id = generate_node_id(),
          .identity = identity,
          .random_seed = generate_random_seed(),
          .probe_clock = ProbeClock(1us * static_cast<int64_t>(get_unix_timestamp()) -
                                    get_current_time().time_since_epoch()),
          .get_unix_time = get_unix_timestamp};
}

}  // namespace rankcast
