// The value of --token, which a command reads again for each renewal.
#pragma once

#include <filesystem>
#include <future>

#include "entitlement/token.hpp"

namespace rankcast {

/// It serves one thread at a time.
class TokenFile {
 public:
  /// Reads the first token. The error is that of load_token().
  static Result<std::shared_ptr<TokenFile>> open_file(const std::filesystem::path& path);

  TokenFile(std::filesystem::path path, Token token) : path_(std::move(path)), token_(std::move(token)) {}

  /// Returns the first token, and then the current one of the file. A pipe keeps its last token until a
  /// writer has supplied another.
  Result<Token> read_token();

 private:
  std::filesystem::path path_;
  Token token_;
  bool is_first_read_ = true;
  std::future<Result<Token>> pipe_read_;
};

}  // namespace rankcast
