// Two origins with a published version, for the tests that interrupt its update in each phase.
#pragma once

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "base/random.hpp"
#include "io/temporary_directory.hpp"
#include "rankcast/publish.hpp"
#include "tests/library/disk_gate.hpp"
#include "tests/library/loopback_origin.hpp"

namespace rankcast {

enum class ApiLanguage : uint8_t { kC, kCpp };

inline std::string format_phase_name(const std::string& stage_name, ApiLanguage language) {
  return stage_name + (language == ApiLanguage::kC ? "InC" : "InCpp");
}

class PhaseFixture : public testing::Test {
 public:
  static constexpr const char* kOldName = "/game/1";
  static constexpr const char* kNewName = "/game/2";

  /// As in the programs, the logger exists before the first thread that uses it.
  static void SetUpTestSuite() { spdlog::default_logger(); }

  PhaseFixture() {
    studio::Publisher(publisher_options).publish_version(make_version_request(old_path, kOldName));
  }

  static studio::Request make_version_request(const std::filesystem::path& path, const std::string& name,
                                              std::vector<std::string> base_names = {},
                                              bool is_embargoed = false) {
    return {.source_path = path,
            .name = name,
            .base_names = std::move(base_names),
            .is_embargoed = is_embargoed,
            .product = "starfall",
            .component = "game"};
  }

  /// Returns the names and bytes of the files in `path`.
  static std::map<std::string, std::string> read_files(const std::filesystem::path& path) {
    std::map<std::string, std::string> files;
    for (const auto& entry : std::filesystem::directory_iterator(path))
      files[entry.path().filename()] = read_text_file(entry.path()).value_or("unreadable");
    files.erase(".rankcast-components");
    return files;
  }

  [[nodiscard]] bool is_installed(const std::filesystem::path& version_path) const {
    return read_files(output_path) == read_files(version_path);
  }

  [[nodiscard]] client::Options make_fetch_options(const std::string& name) const {
    return {.name = name,
            .output_path = output_path,
            .paths = {client::parse_path(publisher_options.origins[0])},
            .trusted_keys = {{format_public_key_pem(derive_public_key(kPrivateKey))}}};
  }

  [[nodiscard]] client::Status install_version(const std::string& name) const {
    return client::Fetch(make_fetch_options(name)).wait_for_outcome().status;
  }

  TemporaryDirectory temporary_directory{"rankcast-phases"};
  std::filesystem::path directory = canonical(temporary_directory.get_path());
  std::filesystem::path output_path = directory / "output";
  std::filesystem::path old_path = write_version(1);
  std::filesystem::path new_path = write_version(2);
  LoopbackOrigin first_origin{directory / "stores/1", 2};
  LoopbackOrigin second_origin{directory / "stores/2", 2, {first_origin.get_address()}};
  studio::Options publisher_options{
      .origins = {first_origin.get_address().to_string(), second_origin.get_address().to_string()},
      .private_key_path = write_file("publisher.key", format_private_key_pem(kPrivateKey)),
      .network_key_path = write_file("network.key", format_hex(kNetworkKey.bytes))};

 private:
  [[nodiscard]] std::filesystem::path write_file(const std::string& name, std::string_view text) const {
    create_directories((directory / name).parent_path());
    EXPECT_TRUE(create_text_file(directory / name, text, std::filesystem::perms::owner_read));
    return directory / name;
  }

  /// Each version changes the end of the file "data", and has one file of its own.
  [[nodiscard]] std::filesystem::path write_version(int number) const {
    Bytes data(60'000);
    std::ranges::generate(data, Random(1));
    std::generate(data.begin() + 50'000, data.end(), Random(number));
    std::ignore = write_file(fmt::format("version-{0}/file-{0}", number), std::to_string(number));
    return write_file(fmt::format("version-{}/data", number), as_string_view(data)).parent_path();
  }
};

}  // namespace rankcast
