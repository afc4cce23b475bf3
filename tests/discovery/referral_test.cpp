// Announcements, and the referrals that follow from them.
#include <gmock/gmock.h>

#include "discovery/load_log.hpp"
#include "discovery/referral_service.hpp"

namespace rankcast {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr uint32_t kClientIp = 0xC6336401;  // 198.51.100.1

IdentityPointer make_identity(uint8_t number, Role role = Role::kRouter, const NetworkKey& network_key = {}) {
  return parse_identity(enroll_node(network_key, fmt::format("node{}", number), role, {{number}})).value();
}

SocketAddress make_address(uint8_t number) { return {IpAddress::from_ipv4(0xC0000200 + number), 6363}; }

class ReferralTest : public testing::Test {
 public:
  [[nodiscard]] Announcement make_announcement(uint8_t number, uint8_t prefix_length,
                                               uint64_t sequence_number = 1) const {
    AddressClaim claim{NodeId{number},
                       sequence_number,
                       make_address(number),
                       {IpPrefix::from_ipv4(kClientIp, prefix_length)}};
    sign_claim(claim, *make_identity(number));
    return {claim, countersign_claim(claim, *validator), kAnnouncementLifetime};
  }

  AnnouncerId add_announcement(const Announcement& announcement) {
    log.add_announcement(now, std::make_shared<CheckedAnnouncement>(announcement, validator), std::nullopt);
    return announcement.claim.get_announcer_id();
  }

  Referral refer_client() { return make_referral(now, router, IpAddress::from_ipv4(kClientIp), random); }

  TimePoint now{1000s};
  IdentityPointer validator = make_identity(99);
  RouterDiscovery router{{.public_address = make_address(99)}, {2, 1e9, [] { return PortStatus{}; }}};
  AnnouncementLog log{&router.referral_table};
  Random random{1};
};

TEST_F(ReferralTest, RedirectsToTheLongestPrefixAndPutsBusyRoutersLast) {
  add_announcement(make_announcement(1, 16));
  log.mark_busy(add_announcement(make_announcement(2, 24)), now + 1s);
  add_announcement(make_announcement(3, 24));
  const Referral expected{.is_remote = true,
                          .is_redirect = true,
                          .routers = {{make_address(3)}, {make_address(2)}, {make_address(1), true}}};
  for (int count = 0; count < 10; ++count) EXPECT_EQ(refer_client(), expected);
}

TEST_F(ReferralTest, NamesTheAddressOfTheClientsIpVersion) {
  const IpAddress client_ip{{0x20, 0x01, 0x0D, 0xB8, 1}};
  const SocketAddress ipv6_address{{{0x20, 0x01, 0x0D, 0xB8, 2}}, 7000};
  AddressClaim claim = make_announcement(1, 24).claim;
  claim.client_prefixes.push_back(IpPrefix::from_address(client_ip, 48));
  claim.second_address = ipv6_address;
  sign_claim(claim, *make_identity(1));
  const Announcement announcement{claim, countersign_claim(claim, *validator), kAnnouncementLifetime};
  EXPECT_EQ(parse_discovery_message_as<Announcement>(MessageChannel::kDiscovery,
                                                     encode_discovery_message(announcement)),
            announcement);
  const AnnouncerId announcer_id = add_announcement(announcement);
  EXPECT_THAT(refer_client().routers, ElementsAre(ReferredRouter{make_address(1)}));
  for (const IpAddress& ip : {client_ip, IpAddress{{0x20, 0x02}}})
    EXPECT_THAT(make_referral(now, router, ip, random).routers, ElementsAre(ReferredRouter{ipv6_address}));
  log.add_withdrawal({announcer_id, 1}, std::nullopt);
  EXPECT_THAT(make_referral(now, router, client_ip, random).routers, IsEmpty());

  Announcement changed = announcement;
  changed.claim.second_address->port = 7001;
  EXPECT_FALSE(CheckedAnnouncement(changed, validator).is_valid());
}

TEST_F(ReferralTest, KeepsAnEqualShareOfTheClientsOfItsPrefix) {
  router.options = {make_address(1), {IpPrefix::from_ipv4(kClientIp, 24)}};
  for (uint8_t number = 1; number <= 4; ++number) add_announcement(make_announcement(number, 24));
  std::map<SocketAddress, int> counts;
  for (int count = 0; count < 2000; ++count) {
    const Referral referral = refer_client();
    ++counts[referral.is_redirect ? referral.routers.front().address : make_address(1)];
  }
  for (uint8_t number = 1; number <= 4; ++number) EXPECT_NEAR(counts[make_address(number)], 500, 70);
}

TEST_F(ReferralTest, RouterWithoutSettingsRedirectsOnlyWhenItDrains) {
  router.options = {};
  add_announcement(make_announcement(1, 24));
  EXPECT_FALSE(refer_client().is_redirect);
  router.load_meter.set_draining(true);
  EXPECT_TRUE(refer_client().is_redirect);
}

TEST_F(ReferralTest, NeedsTheSignaturesOfTwoDaemonsOfTheNetwork) {
  Announcement changed = make_announcement(1, 24);
  changed.claim.address = make_address(7);
  add_announcement(changed);
  uint8_t number = 2;
  for (const IdentityPointer& other :
       {make_identity(2), make_identity(8, Role::kPublisher), make_identity(8, Role::kRouter, {{1}})}) {
    Announcement announcement = make_announcement(number++, 24);
    announcement.validator = countersign_claim(announcement.claim, *other);
    add_announcement(announcement);
  }
  EXPECT_THAT(refer_client().routers, IsEmpty());
}

TEST_F(ReferralTest, ForgedSequenceNumberNeitherBlocksNorReplacesAnAnnouncement) {
  Announcement forged = make_announcement(1, 24);
  forged.claim.sequence_number = 100;
  for (const Announcement& announcement : {forged, make_announcement(1, 24), forged})
    add_announcement(announcement);
  EXPECT_THAT(refer_client().routers, ElementsAre(ReferredRouter{make_address(1)}));
}

TEST_F(ReferralTest, WithdrawalHoldsUntilANewerAnnouncementWhichExpires) {
  const AnnouncerId announcer_id = add_announcement(make_announcement(1, 24));
  log.add_withdrawal({announcer_id, 1}, std::nullopt);
  add_announcement(make_announcement(1, 24));
  EXPECT_THAT(refer_client().routers, IsEmpty());
  add_announcement(make_announcement(1, 24, 2));
  log.add_withdrawal({announcer_id, 1}, std::nullopt);
  EXPECT_EQ(refer_client().routers.size(), 1);
  log.remove_expired_entries(now + kAnnouncementLifetime);
  EXPECT_THAT(refer_client().routers, IsEmpty());
}

TEST_F(ReferralTest, LossOfANeighborWithdrawsWhatAnyCopySaysThatItHasValidated) {
  for (uint8_t number = 1; number <= 3; ++number) {
    Announcement announcement = make_announcement(number, 24);
    if (number == 3) add_announcement(announcement);
    announcement.validator_id = NodeId{number == 2 ? 98U : 99U};
    EXPECT_EQ(parse_discovery_message_as<Announcement>(MessageChannel::kDiscovery,
                                                       encode_discovery_message(announcement)),
              announcement);
    add_announcement(announcement);
  }
  log.withdraw_node(NodeId{99}, now);
  EXPECT_THAT(refer_client().routers, ElementsAre(ReferredRouter{make_address(2)}));
}

TEST_F(ReferralTest, ReportsTheEgressAndCpuLimitsWithHysteresis) {
  using enum RouterLoad;
  router.load_meter.set_worker_load(0, {0.1, 0.5e9});
  for (const auto& [load, expected] : std::vector<std::pair<WorkerLoad, RouterLoad>>{{{0.1, 0.35e9}, kNormal},
                                                                                     {{0.1, 0.45e9}, kBusy},
                                                                                     {{0.1, 0.35e9}, kBusy},
                                                                                     {{0.1, 0}, kNormal},
                                                                                     {{0.95, 0}, kBusy}}) {
    router.load_meter.set_worker_load(1, load);
    EXPECT_EQ(refer_client().load, expected);
  }
}

TEST_F(ReferralTest, FullRouterComesLastUntilItsReportIsReplacedOrExpires) {
  const AnnouncerId announcer_id = add_announcement(make_announcement(1, 24));
  add_announcement(make_announcement(2, 24));
  const auto count_first_positions = [&] {
    int count = 0;
    for (int index = 0; index < 40; ++index)
      count += refer_client().routers.front().address == make_address(1) ? 1 : 0;
    return count;
  };
  LoadLog loads(log, &router.referral_table);
  loads.add_report(now, {announcer_id, 2, {60s}}, std::nullopt);
  loads.add_report(now, {announcer_id, 1, {}}, std::nullopt);
  EXPECT_EQ(count_first_positions(), 0);
  loads.add_report(now, {announcer_id, 3, {}}, std::nullopt);
  EXPECT_GT(count_first_positions(), 0);
  loads.add_report(now, {announcer_id, UINT64_MAX, {60s}}, std::nullopt);
  now += kLoadReportLifetime;
  EXPECT_EQ(loads.remove_expired_entries(now), kNoDeadline);
  EXPECT_GT(count_first_positions(), 0);
  loads.add_report(now, {announcer_id, 4, {60s}}, std::nullopt);
  EXPECT_EQ(count_first_positions(), 0);
}

TEST_F(ReferralTest, LoadUpdatesAreBoundedAndHaveOnlyTheNewestReportOfEachAnnouncedRouter) {
  constexpr FaceId kSourceFaceId{1};
  constexpr uint8_t kRouterCount = kMaxLoadReportsPerUpdate + 20;
  LoadLog loads(log, nullptr);
  loads.add_report(now, {AnnouncerId{1}, 1, {60s}}, kSourceFaceId);
  for (uint8_t number = 0; number < kRouterCount; ++number) {
    const AnnouncerId announcer_id = add_announcement(make_announcement(number, 24));
    for (const uint64_t sequence_number : {1, 2})
      loads.add_report(now, {announcer_id, sequence_number, {60s}}, kSourceFaceId);
  }
  uint64_t sent_version = 0;
  for (const size_t expected_count : {kMaxLoadReportsPerUpdate, size_t{20}, size_t{0}}) {
    const LoadUpdate update = loads.make_update(FaceId{2}, sent_version);
    EXPECT_EQ(update.reports.size(), expected_count);
    EXPECT_THAT(update.reports, testing::Each(testing::Field(&LoadReport::sequence_number, 2)));
  }
  sent_version = 0;
  EXPECT_THAT(loads.make_update(kSourceFaceId, sent_version).reports, IsEmpty());
}

TEST_F(ReferralTest, MessagesRoundTripAndRejectTruncation) {
  const Announcement announcement = make_announcement(1, 24);
  add_announcement(announcement);
  for (const DiscoveryMessage& message : std::vector<DiscoveryMessage>{
           refer_client(), announcement.claim, AddressProof{7}, announcement, Withdrawal{AnnouncerId{3}, 4},
           BusyReport{AnnouncerId{5}}, RouterDrainRequest{}, RouterDrainStatus{6},
           LoadUpdate{{{AnnouncerId{7}, 8, {9s, 10, false, true, true}}}},
           LoadNotice{Overload::kSuspected, 11, {{make_address(12), true}, {make_address(13)}}}}) {
    Bytes bytes = encode_discovery_message(message);
    EXPECT_EQ(parse_discovery_message(MessageChannel::kDiscovery, bytes), message);
    bytes.pop_back();
    EXPECT_FALSE(parse_discovery_message(MessageChannel::kDiscovery, bytes));
  }
}

TEST(AddressScopeTest, GlobalRouterRefersOnlyToGlobalUnicastAddresses) {
  const IpAddress global_ip = make_address(1).ip;
  for (const uint32_t value : {0x7F000001U, 0xC0A80001U, 0xA9FE0001U, 0xE0000001U, 0xFFFFFFFFU, 0U})
    EXPECT_FALSE(is_referable_address({IpAddress::from_ipv4(value), 1}, global_ip)) << value;
  EXPECT_TRUE(is_referable_address(make_address(2), global_ip));
  EXPECT_TRUE(is_referable_address({IpAddress::from_ipv4(0x0A000002), 1}, IpAddress::from_ipv4(0xC0A80001)));
}

}  // namespace
}  // namespace rankcast
