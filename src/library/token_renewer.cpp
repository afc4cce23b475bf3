#include "library/token_renewer.hpp"

#include "library/exception.hpp"
#include "runtime/platform.hpp"

namespace rankcast::client {

std::string generate_console_key() { return format_console_key({generate_random_seed()}); }

std::string derive_console_public_key(std::string_view console_key) {
  return format_console_public_key(derive_sealing_key(unwrap_result(parse_console_key(console_key)).bytes));
}

TokenRenewer::TokenRenewer(NodeLoop& loop, const Options& options)
    : get_token_(options.get_token),
      credentials_(std::make_shared<Credentials>(
          options.console_key.empty() ? ConsoleKey{generate_random_seed()}
                                      : unwrap_result(parse_console_key(options.console_key)))),
      executor_(loop, 1) {
  // The completion only wakes the loop.
  credentials_->set_renewal_handler([this] {
    executor_.submit_task(0, [this] { credentials_->finish_renewal(request_token()); }, nullptr);
  });
}

Result<Token> TokenRenewer::request_token() const try {
  return parse_token_text(get_token_(format_console_public_key(credentials_->get_public_key())));
} catch (const std::exception& error) {
  return make_error(ErrorCode::kNotEntitled, "{}", error.what());
} catch (...) {
  return make_error(ErrorCode::kNotEntitled, "get_token has thrown an object that is not a std::exception");
}

}  // namespace rankcast::client
