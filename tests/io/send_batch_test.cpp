#include "io/send_batch.hpp"

#include <gmock/gmock.h>
#include <netinet/udp.h>

#include "base/random.hpp"

namespace rankcast {
namespace {

using testing::ElementsAre;

constexpr int kFirstDescriptor = 100;

NetworkPath make_path(uint16_t port, uint16_t socket_index = 0) {
  return {.remote = {.ip = IpAddress::from_ipv4(INADDR_LOOPBACK), .port = port},
          .socket_index = socket_index};
}

struct Datagram {
  int descriptor = 0;
  uint16_t port = 0;
  Bytes bytes;
  bool operator==(const Datagram&) const = default;
};

/// Splits a message as the kernel does.
std::vector<Datagram> split_message(int descriptor, msghdr& header) {
  const ByteSpan payload(static_cast<const uint8_t*>(header.msg_iov->iov_base), header.msg_iov->iov_len);
  EXPECT_LE(payload.size(), 65'487U);
  auto segment_bytes = static_cast<uint16_t>(payload.size());
  if (const cmsghdr* control = CMSG_FIRSTHDR(&header);
      control != nullptr && control->cmsg_type == UDP_SEGMENT) {
    std::memcpy(&segment_bytes, CMSG_DATA(control), sizeof segment_bytes);
  }
  const uint16_t port = to_socket_address(*static_cast<NativeAddress*>(header.msg_name)).port;
  std::vector<Datagram> datagrams;
  for (size_t offset = 0; offset < payload.size(); offset += segment_bytes) {
    const ByteSpan bytes = payload.subspan(offset, std::min<size_t>(segment_bytes, payload.size() - offset));
    datagrams.push_back({descriptor, port, Bytes(bytes.begin(), bytes.end())});
  }
  EXPECT_LE(datagrams.size(), 64U);
  return datagrams;
}

class SendBatchTest : public testing::Test {
 public:
  SendBatchTest() {
    batch.set_socket(0, kFirstDescriptor);
    batch.set_socket(1, kFirstDescriptor + 1);
  }

  void queue_datagrams(const NetworkPath& path, size_t size_bytes, size_t count) {
    const MutableByteSpan storage = batch.allocate_datagrams(path, size_bytes, count);
    std::ranges::generate(storage, std::ref(random));
    for (size_t index = 0; index < count; ++index) {
      const ByteSpan bytes = storage.subspan(index * size_bytes, size_bytes);
      queued.push_back(
          {kFirstDescriptor + path.socket_index, path.remote.port, Bytes(bytes.begin(), bytes.end())});
    }
  }

  int send_to_mock(int descriptor, std::span<mmsghdr> messages) {
    int sent_count = 0;
    for (mmsghdr& message : messages) {
      const std::vector<Datagram> datagrams = split_message(descriptor, message.msg_hdr);
      errno = descriptor < 0 ? EBADF : get_send_error(datagrams);
      if (errno != 0) return sent_count > 0 ? sent_count : -1;
      sent.insert(sent.end(), datagrams.begin(), datagrams.end());
      segment_counts.push_back(datagrams.size());
      ++sent_count;
    }
    return sent_count;
  }

  Random random{1};
  std::function<int(const std::vector<Datagram>&)> get_send_error = [](const auto& /*datagrams*/) {
    return 0;
  };
  std::vector<Datagram> queued;
  std::vector<Datagram> sent;
  std::vector<size_t> segment_counts;
  SendBatch batch{std::bind_front(&SendBatchTest::send_to_mock, this)};
};

TEST_F(SendBatchTest, MergesEqualSizesAndOneShorterDatagram) {
  queue_datagrams(make_path(1), 1200, 3);
  queue_datagrams(make_path(1), 1200, 2);
  queue_datagrams(make_path(1), 40, 2);
  queue_datagrams(make_path(1), 1200, 1);
  queue_datagrams(make_path(2), 1200, 4);
  batch.flush();
  EXPECT_THAT(segment_counts, ElementsAre(6, 1, 1, 4));
  EXPECT_EQ(batch.get_counters().system_calls, 1U);
  EXPECT_EQ(sent, queued);
}

TEST_F(SendBatchTest, AFullBatchSplitsNoBurst) {
  constexpr uint16_t kBurstCount = 100;
  for (uint16_t port = 1; port <= kBurstCount; ++port) {
    queue_datagrams(make_path(port), 1200, 1);
    queue_datagrams(make_path(port), 1200, 30);
    queue_datagrams(make_path(port), 40, 1);
  }
  batch.flush();
  EXPECT_EQ(segment_counts, std::vector<size_t>(kBurstCount, 32));
  EXPECT_EQ(sent, queued);
}

TEST_F(SendBatchTest, PreservesBoundariesAndOrderOfRandomAllocations) {
  constexpr std::array<size_t, 4> kSizes{1, 40, 1192, kMaxDatagramBytes};
  for (int step = 0; step < 2000; ++step) {
    queue_datagrams(make_path(1 + (random.sample_below(4) / 3), random.sample_below(8) / 7),
                    kSizes[random.sample_below(kSizes.size())],
                    1 + random.sample_below(step < 1500 ? 2 : kMaxBurstDatagrams));
  }
  EXPECT_FALSE(sent.empty());
  batch.flush();
  EXPECT_TRUE(sent == queued);
  EXPECT_EQ(batch.get_counters().datagrams, queued.size());
}

TEST_F(SendBatchTest, InvalidDestinationDoesNotDisableSegmentation) {
  get_send_error = [](const auto& datagrams) { return datagrams[0].port == 0 ? EINVAL : 0; };
  for (const uint16_t port : {0, 1}) {
    queue_datagrams(make_path(port), 100, 5);
    batch.flush();
  }
  EXPECT_THAT(segment_counts, ElementsAre(5));
  EXPECT_EQ(batch.get_counters().error_drops, 5U);
}

TEST_F(SendBatchTest, FailedMessageIsCountedAndDoesNotAffectOtherPaths) {
  get_send_error = [](const auto& datagrams) {
    return std::array{0, ENETUNREACH, ENOBUFS, 0}[datagrams[0].port - 1];
  };
  for (const uint16_t port : {1, 2, 3, 4}) queue_datagrams(make_path(port), 100, port);
  queue_datagrams(make_path(1, 9), 100, 10);
  batch.flush();
  EXPECT_THAT(segment_counts, ElementsAre(1, 4));
  EXPECT_EQ(batch.get_counters().error_drops, 12U);
  EXPECT_EQ(batch.get_counters().buffer_full_drops, 3U);
}

TEST_F(SendBatchTest, KeepsDatagramsWhileTheSocketBufferIsFull) {
  get_send_error = [](const auto& datagrams) { return datagrams[0].port == 2 ? EAGAIN : 0; };
  for (const uint16_t port : {1, 2, 3, 4}) queue_datagrams(make_path(port), 1200, 10 * size_t{port});
  batch.flush();
  EXPECT_TRUE(batch.is_blocked());
  EXPECT_THAT(segment_counts, ElementsAre(10));
  queue_datagrams(make_path(5), kMaxDatagramBytes, kMaxBurstDatagrams);

  get_send_error = [](const auto& /*datagrams*/) { return 0; };
  batch.flush();
  EXPECT_FALSE(batch.is_blocked());
  EXPECT_EQ(sent, queued);
}

TEST_F(SendBatchTest, AFullSocketDelaysNoOtherSocketAndHasABoundedBacklog) {
  get_send_error = [](const auto& datagrams) {
    return datagrams[0].descriptor == kFirstDescriptor ? EAGAIN : 0;
  };
  for (uint16_t port = 1; port <= 2000; ++port)
    queue_datagrams(make_path(port, port % 2), 1200, port <= 1000 ? 1 : 3);
  batch.flush();
  EXPECT_EQ(sent.size(), 2000);
  get_send_error = [](const auto& /*datagrams*/) { return 0; };
  batch.flush();
  EXPECT_GT(batch.get_counters().buffer_full_drops, 1700);
  EXPECT_EQ(sent.size() + batch.get_counters().buffer_full_drops, 4000);
}

class SegmentationFailureTest : public SendBatchTest, public testing::WithParamInterface<int> {};

TEST_P(SegmentationFailureTest, AffectsOnlyItsDestinationAndOnlyWhileItLasts) {
  uint16_t failing_port = 2;
  get_send_error = [&](const auto& datagrams) {
    return datagrams.size() > 1 && datagrams[0].port == failing_port ? GetParam() : 0;
  };
  for (const uint16_t port : {2, 2, 0}) {
    failing_port = port;
    queue_datagrams(make_path(1), 30, 4);
    queue_datagrams(make_path(2), 1200, 2);
    queue_datagrams(make_path(2), 40, 1);
    queue_datagrams(make_path(3), 100, 50);
    batch.flush();
  }
  EXPECT_TRUE(sent == queued);
  EXPECT_THAT(segment_counts, ElementsAre(4, 1, 1, 1, 50, 4, 1, 1, 1, 50, 4, 3, 50));
  EXPECT_EQ(batch.get_counters().segmentation_fallbacks, 2U);
}

INSTANTIATE_TEST_SUITE_P(Errors, SegmentationFailureTest, testing::Values(EIO, EINVAL, EMSGSIZE));

}  // namespace
}  // namespace rankcast
