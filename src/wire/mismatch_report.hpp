// The message of MessageChannel::kIntegrity: the receiver's slices of this generation failed verification.
#pragma once

#include "base/identifiers.hpp"

namespace rankcast {

Bytes encode_mismatch_report(const GenerationKey& key);
std::optional<GenerationKey> parse_mismatch_report(ByteSpan message);

}  // namespace rankcast
