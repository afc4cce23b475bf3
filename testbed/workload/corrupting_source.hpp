// The corrupt_payload fault: a router alters slices before their checksum is computed.
#pragma once

#include <atomic>
#include <memory>

#include "coding/slice_source.hpp"

namespace rankcast::testbed {

/// Shared by all answers of one router. Any thread may change `probability`, with effect on open answers too.
struct CorruptionControl {
  std::atomic<double> probability = 0;  ///< Per slice.
  std::atomic<uint64_t> next_seed = 0;
};

/// For ExperimentHooks::wrap_source. It needs PayloadMode::kIncluded. `control` must outlive the result.
std::shared_ptr<const SliceSource> make_corrupting_source(std::shared_ptr<const SliceSource> source,
                                                          CorruptionControl& control);

}  // namespace rankcast::testbed
