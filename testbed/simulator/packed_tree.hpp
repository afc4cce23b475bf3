// The content that origins store for an object with `format = "tree"`, in memory.
#pragma once

#include "client/fetch_output.hpp"
#include "testbed/scenario/scenario.hpp"

namespace rankcast::testbed {

Result<Bytes> pack_object(const ContentObject& object);

/// A client cannot read a tree whose payload the network omits. The result passes each generation that has
/// arrived to `output`, with its bytes from `content`, which must outlive it.
std::unique_ptr<FetchOutput> restore_payload(std::unique_ptr<FetchOutput> output, ByteSpan content);

}  // namespace rankcast::testbed
