#include "config/token_file.hpp"

#include <thread>

#include "config/key_files.hpp"

namespace rankcast {
namespace {

/// Suffices for a writer that already waits at a named pipe.
constexpr Duration kPipeReadTimeout = 200ms;

}  // namespace

Result<std::shared_ptr<TokenFile>> TokenFile::open_file(const std::filesystem::path& path) {
  return load_token(path).map([&](const Token& token) { return std::make_shared<TokenFile>(path, token); });
}

Result<Token> TokenFile::read_token() {
  if (std::exchange(is_first_read_, false)) return token_;
  if (std::error_code error; !std::filesystem::is_other(path_, error)) return load_token(path_);
  if (!pipe_read_.valid()) {
    std::packaged_task<Result<Token>()> task([path = path_] { return load_token(path); });
    pipe_read_ = task.get_future();
    // Without a writer, the open() of a named pipe never returns.
    std::thread(std::move(task)).detach();
  }
  if (pipe_read_.wait_for(kPipeReadTimeout) == std::future_status::ready)
    token_ = pipe_read_.get().value_or(token_);
  return token_;
}

}  // namespace rankcast
