// A router's table of client faces, when some addresses open all the faces that they can.
#include "tests/face/face_fixture.hpp"

namespace rankcast {
namespace {

IpAddress make_ipv6_address(uint8_t subscriber_index, uint8_t subnet_index) {
  return {{0x20, 0x01, 0x0D, 0xB8, 0, 1, subscriber_index, subnet_index, 0, 0, 0, 0, 0, 0, 0, 1}};
}

/// Joins a client table, which has any source address, to a router's table, without delay or loss.
class AdmissionTest : public testing::Test, public DatagramSink {
 public:
  MutableByteSpan allocate_datagrams(const NetworkPath& path, size_t size_bytes, size_t count) override {
    return datagrams_.emplace_back(path, Bytes(size_bytes * count)).second;
  }

 protected:
  void start_router(size_t max_client_faces) {
    router_ =
        std::make_unique<FaceTable>(FaceTableOptions{.role = Role::kRouter,
                                                     .identity = enroll_self(NetworkKey{}, Role::kRouter),
                                                     .max_client_faces = max_client_faces});
  }

  void open_faces(const IpAddress& source, size_t count) {
    for (size_t index = 0; index < count; ++index) {
      clients_.open_face({.local = source});
      while (transmit_datagrams(clients_, *router_) > 0) transmit_datagrams(*router_, clients_);
    }
  }

  [[nodiscard]] auto count_admitted_faces(const IpAddress& source) const {
    return std::ranges::count_if(router_->list_faces(), [&](FaceId face_id) {
      return router_->find_face(face_id)->path.remote.ip == source;
    });
  }

  std::unique_ptr<FaceTable> router_;

 private:
  static constexpr TimePoint kNow{1000s};

  size_t transmit_datagrams(FaceTable& sender, FaceTable& receiver) {
    datagrams_.clear();
    while (sender.poll(kNow, *this) <= kNow) {
    }
    for (const auto& [path, datagram] : datagrams_)
      receiver.handle_datagram(kNow, {.remote = {path.local}, .local = path.remote.ip}, datagram);
    return datagrams_.size();
  }

  FaceTable clients_{{}};
  std::vector<std::pair<NetworkPath, Bytes>> datagrams_;
};

TEST_F(AdmissionTest, ServesAllConsolesOfACarrierNatBesideAGreedyIpv6Prefix) {
  start_router(10'000);
  for (int subnet_index = 0; subnet_index < 256; ++subnet_index)
    open_faces(make_ipv6_address(1, static_cast<uint8_t>(subnet_index)), 40);
  ASSERT_EQ(router_->list_faces().size(), 10'000);

  const IpAddress nat_address = IpAddress::from_ipv4(0xC0000201);
  open_faces(nat_address, 5000);
  open_faces(make_ipv6_address(1, 0), 100);
  EXPECT_EQ(count_admitted_faces(nat_address), 5000);
  EXPECT_EQ(router_->list_faces().size(), 10'000);
}

TEST_F(AdmissionTest, AFewGreedyAddressesExcludeNoOtherAddress) {
  start_router(120);
  for (uint32_t network = 1; network <= 5; ++network) open_faces(IpAddress::from_ipv4(network << 24), 120);
  const IpAddress nat_address = IpAddress::from_ipv4(0xC0000201);
  open_faces(nat_address, 20);
  EXPECT_EQ(count_admitted_faces(nat_address), 20);
  for (uint32_t network = 1; network <= 5; ++network)
    EXPECT_EQ(count_admitted_faces(IpAddress::from_ipv4(network << 24)), 20);
}

TEST_F(AdmissionTest, AGreedyHostDoesNotExcludeTheRestOfItsPrefix) {
  start_router(100);
  open_faces(make_ipv6_address(1, 1), 100);
  for (const IpAddress& address : {make_ipv6_address(1, 2), make_ipv6_address(2, 1)}) {
    open_faces(address, 10);
    open_faces(make_ipv6_address(1, 1), 10);
    EXPECT_EQ(count_admitted_faces(address), 10);
  }
}

TEST_F(AdmissionTest, AnEvenlySharedFullTableEvictsNobody) {
  start_router(10);
  for (uint32_t network = 1; network <= 20; ++network) open_faces(IpAddress::from_ipv4(network << 24), 1);
  for (uint32_t network = 1; network <= 20; ++network)
    EXPECT_EQ(count_admitted_faces(IpAddress::from_ipv4(network << 24)), network <= 10 ? 1 : 0);
}

}  // namespace
}  // namespace rankcast
