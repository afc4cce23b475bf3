// The scenarios that one checker seed stands for, as scenario text.
#pragma once

#include <cstdint>
#include <string>

#include "testbed/checker/scenario_writer.hpp"

namespace rankcast::testbed {

/// In a fault scenario, every fault that is not permanent has been reverted by this time.
inline constexpr double kFaultsEndS = 6;

/// Returns a random topology, workload and fault schedule. Its client groups are:
///   early     fetch "patch" during the faults
///   late      fetch "patch" after the faults
///   isolated  lose all links for good during their fetch (optional)
///   waiting   request "update" before or during its publish (optional, with the next)
///   updater   fetch "update" after its publish, while at least one origin is down
std::string generate_fault_scenario(uint64_t seed, NetworkKind kind);

enum class PacketLoss : uint8_t { kNone, kUpToTenPercent };

/// Returns a random topology without faults. The two values of `loss` differ only in the links' loss rates.
std::string generate_loss_scenario(uint64_t seed, PacketLoss loss);

}  // namespace rankcast::testbed
