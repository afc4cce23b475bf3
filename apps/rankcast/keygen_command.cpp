#include "apps/rankcast/keygen_command.hpp"

#include "apps/rankcast/command.hpp"
#include "cli/output.hpp"
#include "content/keys.hpp"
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

void generate_key_files(const std::filesystem::path& directory) {
  get_or_throw(PosixFileSystem().create_directories(directory));
  const PrivateKey private_key{generate_random_seed()};
  create_all_or_none(std::array<KeyFile, 3>{{
      {.path = directory / kPrivateKeyFileName, .text = format_private_key_pem(private_key)},
      {.path = directory / kPublicKeyFileName,
       .text = format_public_key_pem(derive_public_key(private_key)),
       .permissions = kPublicPermissions},
      {.path = directory / kNetworkKeyFileName, .text = format_network_key({generate_random_seed()})},
  }});
}

void add_keygen_command(CLI::App& app) {
  auto directory = std::make_shared<std::string>();
  CLI::App* command = app.add_subcommand("keygen", "Generate a publisher key pair and a network key");
  command->add_option("DIRECTORY", *directory, "Output directory; existing files are never overwritten")
      ->type_name("")
      ->required();
  command->callback([directory] {
    const std::filesystem::path path = *directory;
    if (path.empty()) throw CLI::ValidationError("DIRECTORY", "the path is empty");
    generate_key_files(path);
    print_line(format_table({
        {path / kPrivateKeyFileName, "secret, for the publisher (--key)"},
        {path / kPublicKeyFileName, "public, for every node and client (--trust)"},
        {path / kNetworkKeyFileName, "secret, for the operator, who enrolls nodes with it (--network-key)"},
    }));
  });
}

}  // namespace rankcast
