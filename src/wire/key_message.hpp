// The message of the channels kIntegrity and kReadPosition, which names one generation.
#pragma once

#include "base/identifiers.hpp"

namespace rankcast {

Bytes encode_key_message(const GenerationKey& key);
std::optional<GenerationKey> parse_key_message(ByteSpan message);

}  // namespace rankcast
