// Tokens in the C and C++ APIs of both libraries.
#include <gmock/gmock.h>

#include "io/temporary_directory.hpp"
#include "library/token_renewer.hpp"
#include "rankcast/publish.h"
#include "rankcast/publish.hpp"
#include "tests/library/loopback_origin.hpp"
#include "tests/library/wait_until.hpp"

namespace rankcast::client {
namespace {

using testing::HasSubstr;

constexpr const char* kPaidName = "/paid/game";

class EntitlementLibraryTest : public testing::Test {
 public:
  EntitlementLibraryTest() {
    const auto write_file = [this](const char* name, std::string_view text) {
      EXPECT_TRUE(create_text_file(directory / name, text, std::filesystem::perms::owner_read));
      return directory / name;
    };
    issuer_key_path = write_file("issuer.key", format_private_key_pem(kLoopbackIssuerKey));
    const studio::Publisher publisher(
        {.origins = {first_origin.get_address().to_string(), second_origin.get_address().to_string()},
         .private_key_path = write_file("publisher.key", format_private_key_pem(kLoopbackRestrictedKey)),
         .network_key_path = write_file("network.key", format_network_key(kNetworkKey))});
    publisher.publish_version({write_file("source", std::string(8'000'000, 'x')), kPaidName});
  }

  [[nodiscard]] Options make_options() const {
    return {.name = kPaidName,
            .output_path = directory / "output",
            .paths = {parse_path(address)},
            .trusted_keys = {{pem}}};
  }

  TemporaryDirectory temporary_directory;
  std::filesystem::path directory = temporary_directory.get_path();
  LoopbackOrigin first_origin{directory / "store-1", 2};
  LoopbackOrigin second_origin{directory / "store-2", 2, {first_origin.get_address()}};
  std::string address = first_origin.get_address().to_string();
  std::string pem = format_restriction_pem(make_loopback_restriction());
  std::filesystem::path issuer_key_path;
};

// The closing connection of a Client keeps them.
TEST(TokenRenewerTest, CredentialsStartNoRenewalAfterTheirFetch) {
  EventLoop loop;
  const std::shared_ptr<Credentials> credentials = TokenRenewer(loop, {}).get_credentials();
  credentials->request_renewal();
  EXPECT_FALSE(credentials->get_state().is_renewing);
}

TEST_F(EntitlementLibraryTest, FetchRenewsItsToken) {
  const studio::TokenIssuer issuer(issuer_key_path);
  std::atomic<int> call_count = 0;
  Options options = make_options();
  options.rate_limit_bps = 100'000;  // The transfer then takes 11 minutes.
  options.get_token = [&](const std::string& console_public_key) {
    return issuer.issue_token("/paid", console_public_key, ++call_count == 1 ? 1s : 1h);
  };
  Fetch fetch(options);
  wait_until([&] { return call_count > 1; });
  std::this_thread::sleep_for(1s);  // The first token has then expired.
  fetch.set_rate_limit(std::nullopt);
  EXPECT_EQ(fetch.wait_for_outcome().message, "");
  EXPECT_EQ(std::filesystem::file_size(options.output_path), 8'000'000U);
}

TEST_F(EntitlementLibraryTest, RefusalNamesTheFailureOfTheLoginService) {
  Options options = make_options();
  EXPECT_EQ(Fetch(options).wait_for_outcome().status, Status::kNotEntitled);
  options.get_token = [](const std::string& /*key*/) -> std::string { throw std::runtime_error("HTTP 403"); };
  const Outcome outcome = Fetch(options).wait_for_outcome();
  EXPECT_EQ(outcome.status, Status::kNotEntitled);
  EXPECT_THAT(outcome.message, HasSubstr("HTTP 403"));
  struct LoginFailure {};
  options.get_token = [](const std::string& /*key*/) -> std::string { throw LoginFailure{}; };
  EXPECT_EQ(Fetch(options).wait_for_outcome().status, Status::kNotEntitled);
}

TEST_F(EntitlementLibraryTest, FetchesOfOneClientEachPresentTheirToken) {
  const studio::TokenIssuer issuer(issuer_key_path);
  const Client client;
  Options options = make_options();
  options.mode = Mode::kInspect;
  for (const std::string prefix : {"/paid", "/paid/game"}) {
    options.get_token = [&](const std::string& key) { return issuer.issue_token(prefix, key, 1h); };
    EXPECT_EQ(Fetch(client, options).wait_for_outcome().status, Status::kOk);
  }
}

TEST_F(EntitlementLibraryTest, FetchDoesNotInheritTheTokenOfAnEarlierFetch) {
  const studio::TokenIssuer issuer(issuer_key_path);
  const Client client;
  Options options = make_options();
  options.mode = Mode::kInspect;
  options.get_token = [&](const std::string& key) { return issuer.issue_token("/paid", key, 1h); };
  ASSERT_EQ(Fetch(client, options).wait_for_outcome().status, Status::kOk);
  options.get_token = nullptr;
  EXPECT_EQ(Fetch(client, options).wait_for_outcome().status, Status::kNotEntitled);
}

TEST_F(EntitlementLibraryTest, CApiIssuesAndPresentsAToken) {
  std::array<char, RANKCAST_CONSOLE_KEY_SIZE> console_key{};
  std::array<char, RANKCAST_CONSOLE_KEY_SIZE> public_key{};
  std::array<char, RANKCAST_TOKEN_SIZE> token{};
  ASSERT_EQ(rankcast_generate_console_key(console_key.data()), RANKCAST_OK);
  ASSERT_EQ(rankcast_derive_console_public_key(console_key.data(), public_key.data()), RANKCAST_OK);
  rankcast_token_issuer* issuer = nullptr;
  ASSERT_EQ(rankcast_create_token_issuer(issuer_key_path.c_str(), &issuer), RANKCAST_OK);
  EXPECT_EQ(rankcast_issue_token(issuer, "/paid", console_key.data(), 3600, token.data()),
            RANKCAST_INVALID_ARGUMENT);
  EXPECT_EQ(rankcast_issue_token(issuer, "/paid", public_key.data(), 0, token.data()),
            RANKCAST_INVALID_ARGUMENT);
  const std::string longest_prefix = '/' + std::string(kMaxNameBytes - 1, 'x');
  EXPECT_EQ(rankcast_issue_token(issuer, longest_prefix.c_str(), public_key.data(), 1, token.data()),
            RANKCAST_OK);
  EXPECT_TRUE(parse_token_text(token.data()));
  EXPECT_EQ(rankcast_issue_token(issuer, "/paid", public_key.data(), 3600, token.data()), RANKCAST_OK);
  rankcast_destroy_token_issuer(issuer);

  const std::string output_path = directory / "output";
  const std::array<const char*, 2> paths{address.c_str()};
  const std::array<const char*, 2> pems{pem.c_str()};
  rankcast_options options = RANKCAST_OPTIONS_INITIALIZER;
  options.name = kPaidName;
  options.output_path = output_path.c_str();
  options.paths = paths.data();
  options.trusted_key_pems = pems.data();
  options.user_data = token.data();
  options.get_token = [](void* user_data, const char* /*console_public_key*/, char* buffer) {
    std::copy_n(static_cast<const char*>(user_data), RANKCAST_TOKEN_SIZE, buffer);
    return true;
  };
  for (const rankcast_status expected_status : {RANKCAST_NOT_ENTITLED, RANKCAST_OK}) {
    rankcast_fetch* fetch = nullptr;
    ASSERT_EQ(rankcast_start_fetch(&options, &fetch), RANKCAST_OK);
    EXPECT_EQ(rankcast_wait_for_fetch(fetch, -1), expected_status);
    rankcast_destroy_fetch(fetch);
    options.console_key = console_key.data();
  }
}

}  // namespace
}  // namespace rankcast::client
