// Calls Options::get_token for the credentials of one fetch, on a thread of its own.
#pragma once

#include "entitlement/credentials.hpp"
#include "rankcast/fetch.hpp"
#include "runtime/thread_pool_executor.hpp"

namespace rankcast::client {

class TokenRenewer {
 public:
  /// `loop` must outlive the renewer. Throws Exception.
  TokenRenewer(NodeLoop& loop, const Options& options);
  TokenRenewer(const TokenRenewer&) = delete;
  TokenRenewer& operator=(const TokenRenewer&) = delete;

  /// The connection keeps the credentials until it has closed, and can request a renewal in that time.
  ~TokenRenewer() { credentials_->set_renewal_handler(nullptr); }

  [[nodiscard]] const std::shared_ptr<Credentials>& get_credentials() const { return credentials_; }

 private:
  [[nodiscard]] Result<Token> request_token() const;

  decltype(Options::get_token) get_token_;
  std::shared_ptr<Credentials> credentials_;
  ThreadPoolExecutor executor_;  ///< Its destructor waits for a running call.
};

}  // namespace rankcast::client
