// The failure of a command. run_program() reports it and exits with its code.
#pragma once

#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <stdexcept>

#include "base/result.hpp"

namespace rankcast {

class CommandError : public std::runtime_error {
 public:
  /// With --json, the fields of the object `details` are printed beside those of the error.
  explicit CommandError(const Error& error, std::shared_ptr<const nlohmann::json> details = nullptr)
      : std::runtime_error(error.message), code_(error.code), details_(std::move(details)) {}

  [[nodiscard]] ErrorCode get_code() const { return code_; }
  [[nodiscard]] const nlohmann::json* get_details() const { return details_.get(); }

 private:
  ErrorCode code_;
  std::shared_ptr<const nlohmann::json> details_;
};

template <class Value>
Value get_or_throw(Result<Value> result) {
  if (!result) throw CommandError(result.error());
  if constexpr (!std::is_void_v<Value>) return std::move(*result);
}

}  // namespace rankcast
