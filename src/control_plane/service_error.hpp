// A reason why a running router or origin cannot serve.
#pragma once

#include <string>

namespace rankcast {

struct ServiceError {
  std::string reason;   ///< A constant in snake_case, which is the label of a metric.
  std::string message;  ///< Names the values and the next step.
};

}  // namespace rankcast
