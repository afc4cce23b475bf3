#include "config/key_files.hpp"
#include "entitlement/token.hpp"
#include "library/exception.hpp"
#include "rankcast/publish.hpp"
#include "runtime/platform.hpp"

namespace rankcast::studio {

struct TokenIssuer::Key : IssuerKey {
  using IssuerKey::IssuerKey;
};

TokenIssuer::TokenIssuer(const std::filesystem::path& issuer_key_path)
    : key_(std::make_shared<Key>(client::unwrap_result(load_private_key(issuer_key_path)),
                                 TokenSigning::kDelegated)) {}

std::string TokenIssuer::issue_token(const std::string& name_prefix, const std::string& console_public_key,
                                     std::chrono::duration<double> lifetime) const {
  return client::unwrap_result(key_->issue_token_text(name_prefix, console_public_key, get_unix_timestamp(),
                                                      client::convert_duration("lifetime", lifetime)));
}

}  // namespace rankcast::studio
