// Matches paths against shell patterns. fnmatch() depends on the locale, and also matches single bytes of a
// character in a UTF-8 one.
#pragma once

#include <string_view>

namespace rankcast {

/// `*`, `?` and `[...]` match code points other than `/`, after both texts are normalized to NFC.
bool matches_glob(std::string_view pattern, std::string_view path);

}  // namespace rankcast
