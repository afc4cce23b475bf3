// The FileSystem of Windows.
#pragma once

#include "base/file_system.hpp"

namespace rankcast {

std::unique_ptr<FileSystem> make_windows_file_system();

}  // namespace rankcast
