#include "ordering/service_order.hpp"

#include <gtest/gtest.h>

namespace rankcast {
namespace {

/// Each console needs 10 s at a link rate of 100 bytes per second.
class ServiceOrderTest : public testing::Test {
 protected:
  static constexpr double kLinkRate = 100;
  static constexpr size_t kMaxConsoleCount = 100;

  Console& add_console(double deadline_s, ServiceState state = ServiceState::kWaiting) {
    ConsoleTable::ConsoleList& consoles = table_.get_consoles();
    consoles.reserve(kMaxConsoleCount);  // The tests keep references.
    return consoles.emplace_back(consoles.size(), Console{}).second = {
               .demand = {.age = 100s, .total_bytes = 1000, .remaining_bytes = 1000},
               .face_count = 1,
               .demand_rate = kLinkRate,
               .shown = {.rate = kLinkRate},
               .fetch = {.max_rate = kLinkRate},
               .deadline_s = deadline_s,
               .needs_bypass_check = false,
               .status = {state}};
  }

  /// Returns the indices of the served consoles.
  std::vector<uint64_t> admit_links(double link_count) {
    admit_consoles(TimePoint(), {link_count * kLinkRate, link_count * kLinkRate}, table_);
    std::vector<uint64_t> indices;
    for (const auto& [index, console] : table_.get_consoles()) {
      if (console.status.state == ServiceState::kServed) indices.push_back(index);
    }
    return indices;
  }

  using Indices = std::vector<uint64_t>;
  ConsoleTable table_;
};

TEST_F(ServiceOrderTest, ConsolesWithoutLaxityAreServedAboveTheLoad) {
  add_console(40);
  add_console(10);
  add_console(58).fetch.max_rate = kLinkRate / 6;
  EXPECT_EQ(admit_links(1), (Indices{1, 2}));
}

TEST_F(ServiceOrderTest, SlightlyEarlierDeadlinePreemptsNobody) {
  add_console(50, ServiceState::kServed);
  add_console(40);
  EXPECT_EQ(admit_links(1), Indices{0});
}

TEST_F(ServiceOrderTest, MuchEarlierDeadlinePreemptsOnlyAConsoleWithLittleProgress) {
  add_console(100, ServiceState::kServed).demand.remaining_bytes = 200;
  add_console(100, ServiceState::kServed);
  add_console(20);
  EXPECT_EQ(admit_links(2), (Indices{0, 2}));
}

TEST_F(ServiceOrderTest, LastAdmittedConsoleGetsTheRestOfThePort) {
  const Console& first = add_console(40);
  const Console& second = add_console(50);
  EXPECT_EQ(admit_links(1.5), (Indices{0, 1}));
  EXPECT_EQ(first.rate_fraction, 1);
  EXPECT_EQ(second.rate_fraction, 0.5);
}

TEST_F(ServiceOrderTest, SuccessorStartsWhileAConsoleFinishes) {
  add_console(50, ServiceState::kServed).demand_rate = 0;
  add_console(40);
  add_console(45);
  EXPECT_EQ(admit_links(1), (Indices{0, 1}));
}

TEST_F(ServiceOrderTest, BackgroundFetchYieldsEvenWithoutLaxity) {
  add_console(5, ServiceState::kServed).demand.is_background = true;
  add_console(20).demand.is_background = true;
  add_console(500);
  EXPECT_EQ(admit_links(1), Indices{2});
  EXPECT_EQ(admit_links(2), (Indices{0, 2}));
}

TEST_F(ServiceOrderTest, FewIdlePathsAreServedInAdditionAndManyRaiseTheLoad) {
  add_console(40, ServiceState::kServed);
  Console& second = add_console(50);
  add_console(60).demand.is_path_idle = true;
  EXPECT_EQ(admit_links(1), (Indices{0, 2}));
  second.demand.is_path_idle = true;
  table_.get_consoles()[2].second.status = {ServiceState::kWaiting};
  EXPECT_EQ(admit_links(1), (Indices{0, 1}));
  EXPECT_EQ(second.rate_fraction, 0.25);
}

}  // namespace
}  // namespace rankcast
