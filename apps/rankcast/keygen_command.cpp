#include "apps/rankcast/keygen_command.hpp"

#include "apps/rankcast/command.hpp"
#include "cli/output.hpp"
#include "config/key_files.hpp"
#include "content/keys.hpp"
#include "content/trust_file.hpp"
#include "identity/node_certificate.hpp"
#include "io/posix_file_system.hpp"
#include "io/system.hpp"

namespace rankcast {
namespace {

using std::filesystem::perms;

constexpr perms kSecretPermissions = perms::owner_read | perms::owner_write;
constexpr perms kPublicPermissions = kSecretPermissions | perms::group_read | perms::others_read;

struct KeyFile {
  std::filesystem::path path;
  std::string text;
  perms permissions = kSecretPermissions;
};

void create_all_or_none(std::span<const KeyFile> files) {
  for (size_t index = 0; index < files.size(); ++index) {
    const Result<> result = create_text_file(files[index].path, files[index].text, files[index].permissions);
    if (result) continue;
    for (const KeyFile& created_file : files.first(index)) std::filesystem::remove(created_file.path);
    throw CommandError(
        {.code = result.error().code, .message = result.error().message + "; no key was written"});
  }
}

}  // namespace

void generate_key_files(const std::filesystem::path& directory,
                        const std::optional<NetworkKey>& existing_network_key,
                        const std::optional<std::string>& restricted_prefix) {
  get_or_throw(PosixFileSystem().create_directories(directory));
  const PrivateKey private_key{generate_random_seed()};
  const NetworkKey network_key = existing_network_key.value_or(NetworkKey{generate_random_seed()});
  const PrivateKey issuer_key{generate_random_seed()};
  const PublicKey public_key = derive_public_key(private_key);
  const std::string key_text =
      restricted_prefix
          ? format_restriction_pem({*restricted_prefix, public_key, derive_public_key(issuer_key)})
          : format_public_key_pem(public_key);
  // The network's public key makes clients require a proof of each "not found".
  const std::string trust_text =
      fmt::format("{}{}\n{}", key_text, kDefaultRootKeyLine,
                  format_root_key_pem(derive_public_key(derive_root_key(network_key))));
  std::vector<KeyFile> files{{directory / kPrivateKeyFileName, format_private_key_pem(private_key)},
                             {directory / kPublicKeyFileName, trust_text, kPublicPermissions}};
  if (!existing_network_key)
    files.push_back({directory / kNetworkKeyFileName, format_network_key(network_key)});
  if (restricted_prefix)
    files.push_back({directory / kIssuerKeyFileName, format_private_key_pem(issuer_key)});
  create_all_or_none(files);
}

void add_keygen_command(CLI::App& app) {
  auto directory = std::make_shared<std::string>();
  CLI::App* command = app.add_subcommand("keygen", "Generate a publisher key pair and a network key");
  command->add_option("DIRECTORY", *directory, "Output directory; existing files are never overwritten")
      ->type_name("")
      ->required();
  auto network_key_path = std::make_shared<std::string>();
  const CLI::Option* network_option =
      add_network_key_option(*command, *network_key_path)
          ->description("Generate only a publisher key pair, for the existing network of this key");
  auto prefix_text = std::make_shared<std::string>();
  const CLI::Option* prefix_option =
      command
          ->add_option("--restrict", *prefix_text, "Generate the keys of a prefix whose names need a token")
          ->type_name("PREFIX");
  command->callback([directory, network_key_path, network_option, prefix_text, prefix_option] {
    const std::filesystem::path path = *directory;
    if (path.empty()) throw CLI::ValidationError("DIRECTORY", "the path is empty");
    std::optional<NetworkKey> network_key;
    if (*network_option) network_key = get_or_throw(load_network_key(*network_key_path));
    std::optional<std::string> prefix;
    if (*prefix_option) prefix = get_or_throw(parse_name_prefix(*prefix_text));
    generate_key_files(path, network_key, prefix);
    std::vector<std::vector<std::string>> rows{
        {path / kPrivateKeyFileName, "secret, for the publisher (--key)"},
        {path / kPublicKeyFileName, "public, for every node and client (--trust)"}};
    if (prefix) rows.push_back({path / kIssuerKeyFileName, "secret, for the login service (--issuer-key)"});
    if (!network_key) {
      rows.push_back({path / kNetworkKeyFileName,
                      "secret, for the operator, who enrolls nodes with it (--network-key)"});
    }
    print_line(format_table(rows));
    if (!network_key)
      print_line("These keys belong to a new network. For an existing one, use --network-key.");
  });
}

}  // namespace rankcast
