// The errors of system calls on files.
#pragma once

#include <filesystem>

#include "base/result.hpp"

namespace rankcast {

inline FileErrorCause classify_file_error(int error_number) {
  switch (error_number) {
    case EMFILE:
    case ENFILE:
    case ENOMEM:
    case EAGAIN:
      return FileErrorCause::kTransient;
    case EIO:
    case EBADMSG:
    case EUCLEAN:
      return FileErrorCause::kDamagedData;
    case EACCES:
    case EPERM:
      return FileErrorCause::kAccessDenied;
    case ENOSPC:
    case EDQUOT:
      return FileErrorCause::kNoSpace;
    default:
      return FileErrorCause::kOther;
  }
}

inline tl::unexpected<Error> make_file_error(std::string_view operation, const std::filesystem::path& path,
                                             int error_number = errno) {
  auto error = make_error(error_number == ENOMEM ? ErrorCode::kOther : ErrorCode::kIo, "cannot {} {}: {}",
                          operation, path.native(), std::generic_category().message(error_number));
  error.value().file_cause = classify_file_error(error_number);
  return error;
}

}  // namespace rankcast
