// The faults that apply to a link that a back end creates during the run.
#pragma once

#include "testbed/scenario/scenario.hpp"

namespace rankcast::testbed {

class ActiveLinkFaults {
 public:
  /// Returns whether the fault concerns any link.
  bool apply_fault(const Fault& fault, bool is_active) {
    if (fault.link_directions.empty() && fault.member_indices.empty()) return false;
    if (!is_active) {
      std::erase(faults_, &fault);
    } else if (fault.action != FaultAction::kNatRebind) {
      faults_.push_back(&fault);
    }
    return true;
  }

  [[nodiscard]] const std::vector<const Fault*>& get_faults() const { return faults_; }

 private:
  std::vector<const Fault*> faults_;
};

}  // namespace rankcast::testbed
