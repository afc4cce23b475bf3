#include "daemon/daemon_config.hpp"

#include <gmock/gmock.h>

#include <fstream>

#include "io/cgroups.hpp"
#include "io/temporary_directory.hpp"

namespace rankcast {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr const char* kRequiredLines =
    "listen = '127.0.0.1:1'\ntrust = 'key.pub=/games'\nnetwork-key = 'network.key'\n";

class DaemonConfigTest : public testing::Test {
 public:
  DaemonConfigTest() {
    write_file("key.pub", format_public_key_pem(public_key));
    write_file("network.key", format_network_key({{7}}));
  }

  void write_file(const std::string& name, const std::string& text) const {
    std::ofstream(directory.get_path() / name) << text;
    std::filesystem::permissions(directory.get_path() / name, std::filesystem::perms::owner_all);
  }

  /// `extra_lines` start at line 4.
  [[nodiscard]] Result<DaemonConfig> load_config(const std::string& extra_lines,
                                                 Role role = Role::kRouter) const {
    write_file("node.toml", kRequiredLines + extra_lines);
    return load_daemon_config(role, arguments);
  }

  TemporaryDirectory directory;
  PublicKey public_key = derive_public_key({{1}});
  DaemonArguments arguments{.config_path = directory.get_path() / "node.toml"};
};

TEST_F(DaemonConfigTest, ReadsRouterSettingsWithPathsRelativeToTheFile) {
  const DaemonConfig config =
      load_config(
          "peer = ['a.test:1', '127.0.0.1:2']\nthreads = 4\ncache-size = '2 gib'\n"
          "egress-limit = '2.5 Gbit/s'\ndisk-cache = 'cache'\ndisk-cache-size = 5_000_000_000")
          .value();
  EXPECT_THAT(config.peers, ElementsAre("a.test:1", "127.0.0.1:2"));
  EXPECT_EQ(config.identity->get_root_key(), derive_public_key(derive_root_key({{7}})));
  EXPECT_TRUE(config.trust_store.is_key_trusted(public_key, "/games/a"));
  EXPECT_FALSE(config.trust_store.is_key_trusted(public_key, "/tools/a"));
  EXPECT_EQ(config.router.worker_count, 4U);
  EXPECT_EQ(config.router.egress_limit_bps, 2.5e9);
  EXPECT_EQ(config.router.cache_size_bytes, uint64_t{2} << 30);
  EXPECT_EQ(config.router.disk_cache->directory, directory.get_path() / "cache");
  EXPECT_EQ(config.router.disk_cache->capacity_bytes, 5'000'000'000U);
}

TEST_F(DaemonConfigTest, ReadsALogLevelInAnyCase) {
  EXPECT_EQ(load_config("log-level = 'WARNING'").value().log_level, spdlog::level::warn);
}

TEST_F(DaemonConfigTest, SyntaxErrorNamesItsCause) {
  EXPECT_THAT(load_config("cache-size = 8GiB").error().message, HasSubstr("need quotes"));
  for (const char* line : {"threads\u00A0= 4", "admin = \u201C127.0.0.1:1\u201D"})
    EXPECT_THAT(load_config(line).error().message, HasSubstr("not printable ASCII"));
}

TEST_F(DaemonConfigTest, ReadsOriginSettings) {
  const OriginOptions options = load_config(
                                    "store = '/srv/store'\norigin-count = 4\nprefix = ['/a/', '/b']\n"
                                    "scrub-interval = 60\nscrub-rate = '1MB/s'",
                                    Role::kOrigin)
                                    .value()
                                    .origin;
  EXPECT_EQ(options.store_directory, "/srv/store");
  EXPECT_EQ(options.origin_count, 4);
  EXPECT_THAT(options.name_prefixes, ElementsAre("/a", "/b"));
  EXPECT_EQ(options.scrub.interval, 60s);
  EXPECT_EQ(options.scrub.bytes_per_second, 1'000'000U);
}

TEST_F(DaemonConfigTest, CommandLineReplacesTheValuesOfTheFile) {
  arguments.values["peer"] = {"c.test:3"};
  EXPECT_THAT(load_config("peer = ['a.test:1', 'b.test:2']").value().peers, ElementsAre("c.test:3"));
}

TEST_F(DaemonConfigTest, ErrorsNameTheLineAndTheKey) {
  for (const auto& [lines, expected_message] : {
           std::pair{"\ncache_size = '1GB'",
                     "node.toml:5: cache_size: unknown key; expected one of listen, "},
           {"store = 'a'", "node.toml:4: store: unknown key"},
           {"[router]", "node.toml:4: router: unknown key"},
           {"threads = 0", "node.toml:4: threads: expected an integer from 1 to 64, found \"0\""},
           {"egress-limit = 100", "node.toml:4: egress-limit: invalid rate \"100\""},
           {"egress-limit = '0Mbit/s'", "node.toml:4: egress-limit: expected at least 100.0 kbit/s"},
           {"threads = true", "node.toml:4: threads: expected one string or number"},
           {"threads = [1, 2]", "node.toml:4: threads: expected one string or number"},
           {"cache-size = '8G'", "node.toml:4: cache-size: the size \"8G\" is ambiguous"},
           {"cache-size = 8", "node.toml:4: cache-size: expected 1048576 to "},
           {"cache-size = 8GiB", "node.toml:4: cache-size: Error while parsing"},
           {"peer = [\n'a.test:1',\n'b.test']", "node.toml:6: peer: invalid address \"b.test\""},
           {"peer = '[::1]:1'", "node.toml:4: peer: [::1]:1 and the listen address 127.0.0.1:1 differ"},
           {"log-level = 'all'", "node.toml:4: log-level: expected debug"},
           {"disk-cache = 'a'", "--disk-cache-size is required"},
       }) {
    const Result<DaemonConfig> config = load_config(lines);
    ASSERT_FALSE(config) << lines;
    EXPECT_EQ(config.error().code, ErrorCode::kInvalidArgument);
    EXPECT_THAT(config.error().message, HasSubstr(expected_message));
  }
}

TEST_F(DaemonConfigTest, RejectsDeeplyNestedKeys) {
  for (const size_t depth : {8'000, 32'000, 400'000}) {
    std::string line;
    for (size_t level = 0; level < depth; ++level) line += "a.";
    EXPECT_FALSE(load_config(line + "a = 1"));
  }
}

TEST_F(DaemonConfigTest, ListsTheChangedKeysThatNeedARestart) {
  EXPECT_EQ(load_config("threads = ' Auto '").value().router.worker_count,
            std::min<size_t>(count_usable_cpus(), 64));
  const DaemonConfig running = load_config("threads = 2\npeer = 'a.test:1'").value();
  const DaemonConfig reloaded = load_config("cache-size = '1GB'\npeer = 'b.test:1'").value();
  EXPECT_THAT(list_keys_needing_restart(running, reloaded), ElementsAre("cache-size", "threads"));
}

TEST(ConfigFileTest, AcceptsByteOrderMarkCrlfAndTrailingSpace) {
  const Settings settings =
      parse_config_file(Role::kRouter, "\uFEFF# comment\r\nthreads = 2 \r\n\r\n", "a.toml").value();
  EXPECT_EQ(settings.at("threads").at(0).text, "2");
  EXPECT_EQ(settings.at("threads").at(0).location, "a.toml:2: threads");
}

}  // namespace
}  // namespace rankcast
