#include "routing/publication.hpp"

namespace rankcast {

std::string sanitize_label(std::string_view label) {
  std::string result(label.substr(0, kMaxLabelBytes));
  std::ranges::replace_if(result, [](char character) { return character < ' ' || character > '~'; }, '?');
  return result;
}

}  // namespace rankcast
