// The one seam through which the testbed, tests and benchmarks alter a node. The programs keep the defaults.
#pragma once

#include <functional>

#include "congestion/congestion_controller.hpp"
#include "wire/protocol.hpp"

namespace rankcast {

class SliceSource;

struct ExperimentHooks {
  PayloadMode payload_mode = PayloadMode::kIncluded;
  std::function<std::unique_ptr<CongestionController>(Duration, double)> make_controller =
      make_congestion_controller;

  /// If set, edits each Interest of a neighbor before the node sees it.
  std::function<void(Interest&)> edit_interest;

  /// If set, replaces the source of every answer.
  std::function<std::shared_ptr<const SliceSource>(std::shared_ptr<const SliceSource>)> wrap_source;
};

}  // namespace rankcast
