// Joins two network namespaces by the access links of router_load_benchmark, for IPv4 TCP and UDP.
// Thread T has the device accessT in both namespaces, and its N-th link leads to the address 10.T.0.N,
// from 1. The server's devices segment and add checksums as a network card does, and are polled, so the
// server's CPU does neither this work nor any of the clients'.
#include <netinet/in.h>
#include <sys/uio.h>

#include <CLI/CLI.hpp>
#include <deque>
#include <thread>

#include "base/bytes.hpp"
#include "bench/router/access_link.hpp"
#include "bench/router/shared_port.hpp"
#include "bench/tun_device.hpp"
#include "io/system.hpp"
#include "testbed/link/link.hpp"

namespace rankcast {
namespace {

constexpr size_t kIpHeaderBytes = 20;
constexpr size_t kUdpHeaderBytes = 8;
constexpr size_t kIpLengthOffset = 2;
constexpr size_t kIpProtocolOffset = 9;
constexpr size_t kIpChecksumOffset = 10;
constexpr size_t kLastSourceByteOffset = 15;
constexpr size_t kLastDestinationByteOffset = 19;
constexpr size_t kUdpLengthOffset = kIpHeaderBytes + 4;
constexpr size_t kTcpSequenceOffset = kIpHeaderBytes + 4;
constexpr size_t kTcpHeaderLengthOffset = kIpHeaderBytes + 12;

constexpr unsigned kUdpSegmentationOffloads = 0x60;  // TUN_F_USO4 and TUN_F_USO6, from Linux 6.2.
constexpr Duration kPollInterval = 100us;

/// The layout of virtio_net_hdr, whose header file is not valid C++.
struct OffloadHeader {
  static constexpr uint8_t kHasPartialChecksum = 1;  ///< The receiver does not verify it.

  uint8_t flags = kHasPartialChecksum;
  uint8_t segmentation_type = 0;
  uint16_t header_bytes = 0;
  uint16_t segment_bytes = 0;
  uint16_t checksum_start = kIpHeaderBytes;
  uint16_t checksum_offset = kUdpHeaderBytes - 2;
};

void update_ip_header(Bytes& packet) {
  store_big_endian(&packet[kIpLengthOffset], packet.size(), 2);
  store_big_endian(&packet[kIpChecksumOffset], 0, 2);
  uint64_t sum = 0;
  for (size_t offset = 0; offset < kIpHeaderBytes; offset += 2) sum += load_big_endian(&packet[offset], 2);
  store_big_endian(&packet[kIpChecksumOffset], UINT16_MAX - (sum % UINT16_MAX), 2);
}

/// `segment_bytes` is 0 for a single packet.
std::vector<Bytes> split_message(ByteSpan message, size_t segment_bytes) {
  if (segment_bytes == 0) return {Bytes(message.begin(), message.end())};
  const bool is_udp = message[kIpProtocolOffset] == IPPROTO_UDP;
  const size_t header_bytes =
      kIpHeaderBytes + (is_udp ? kUdpHeaderBytes : 4 * (size_t{message[kTcpHeaderLengthOffset]} >> 4));
  const ByteSpan payload = message.subspan(header_bytes);
  std::vector<Bytes> packets;
  for (size_t offset = 0; offset < payload.size(); offset += segment_bytes) {
    const size_t size_bytes = std::min(segment_bytes, payload.size() - offset);
    Bytes& packet = packets.emplace_back(header_bytes + size_bytes);
    std::copy_n(&payload[offset], size_bytes, std::copy_n(message.begin(), header_bytes, packet.begin()));
    update_ip_header(packet);
    if (is_udp) {
      store_big_endian(&packet[kUdpLengthOffset], kUdpHeaderBytes + size_bytes, 2);
    } else {
      store_big_endian(&packet[kTcpSequenceOffset], load_big_endian(&packet[kTcpSequenceOffset], 4) + offset,
                       4);
    }
  }
  return packets;
}

/// One direction of the links of one thread.
class LinkGroup {
 public:
  /// The byte at `address_offset` of a packet selects its link.
  LinkGroup(int input, int output, size_t address_offset, SharedPort* port = nullptr)
      : input_(input), output_(output), address_offset_(address_offset), port_(port) {}

  void add_link(const testbed::DirectionParameters& parameters, uint64_t seed) {
    links_.push_back({testbed::LinkModel(parameters, seed)});
  }

  void forward_packets() {
    while (read_message()) {
    }
    const TimePoint now = get_current_time();
    for (auto& [model, in_flight] : links_) {
      for (; !in_flight.empty() && in_flight.front().first <= now; in_flight.pop_front()) {
        OffloadHeader header;
        Bytes& packet = in_flight.front().second;
        const std::array<iovec, 2> parts{{{&header, sizeof header}, {packet.data(), packet.size()}}};
        throw_if_failed(static_cast<int>(writev(output_, parts.data(), parts.size())), "writev");
      }
    }
  }

 private:
  struct Link {
    testbed::LinkModel model;
    std::deque<std::pair<TimePoint, Bytes>> in_flight;
  };

  bool read_message() {
    OffloadHeader header;
    const std::array<iovec, 2> parts{{{&header, sizeof header}, {buffer_.data(), buffer_.size()}}};
    const ssize_t size_bytes = readv(input_, parts.data(), parts.size());
    if (size_bytes < 0) return false;
    const size_t link_index = buffer_[address_offset_] - size_t{1};
    if (link_index >= links_.size()) return true;
    Link& link = links_[link_index];
    std::vector<Bytes> packets =
        split_message(ByteSpan(buffer_).first(size_bytes - sizeof header), header.segment_bytes);
    std::optional<TimePoint> send_time = get_current_time();
    if (port_ != nullptr) {
      send_time = port_->enqueue_message(
          *send_time, ((packets.size() - 1) * packets.front().size()) + packets.back().size());
      if (!send_time) return true;
    }
    for (Bytes& packet : packets) {
      if (port_ != nullptr) *send_time += port_->get_transmission_time(packet.size());
      const testbed::Transmission transmission = link.model.transmit_packet(*send_time, packet.size());
      if (transmission.drop == testbed::LinkDrop::kNone)
        link.in_flight.emplace_back(transmission.arrival_time, std::move(packet));
    }
    return true;
  }

  int input_;
  int output_;
  size_t address_offset_;
  SharedPort* port_;
  std::vector<Link> links_;
  Bytes buffer_ = Bytes(UINT16_MAX);
};

struct AccessArguments {
  std::string server_namespace;
  std::string client_namespace;
  AccessLinkClass links;
  std::shared_ptr<SharedPort> port;
  size_t client_count = 1;
  size_t thread_count = 1;
};

[[noreturn]] void run_links(const AccessArguments& arguments, size_t thread_index,
                            const FileDescriptor& server, const FileDescriptor& client) {
  throw_if_failed(ioctl(server.get(), TUNSETOFFLOAD, TUN_F_CSUM | TUN_F_TSO4 | kUdpSegmentationOffloads),
                  "TUNSETOFFLOAD");
  LinkGroup downlinks(server.get(), client.get(), kLastDestinationByteOffset, arguments.port.get());
  LinkGroup uplinks(client.get(), server.get(), kLastSourceByteOffset);
  for (size_t index = thread_index; index < arguments.client_count; index += arguments.thread_count) {
    downlinks.add_link(arguments.links.sample_link(index), (2 * index) + arguments.client_count);
    uplinks.add_link(arguments.links.sample_link(index), (2 * index) + arguments.client_count + 1);
  }
  while (true) {
    const TimePoint start_time = get_current_time();
    downlinks.forward_packets();
    uplinks.forward_packets();
    std::this_thread::sleep_until(start_time + kPollInterval);
  }
}

}  // namespace
}  // namespace rankcast

int main(int argc, char** argv) {
  rankcast::AccessArguments arguments;
  CLI::App app("Joins two network namespaces by many emulated access links.");
  app.add_option("SERVER_NAMESPACE", arguments.server_namespace)->required();
  app.add_option("CLIENT_NAMESPACE", arguments.client_namespace)->required();
  app.add_option("--clients", arguments.client_count, "At most 254 per thread");
  app.add_option("--threads", arguments.thread_count)->check(CLI::Range(1, 254));
  app.add_option("--min-mbps", arguments.links.min_rate_mbps)->required();
  app.add_option("--max-mbps", arguments.links.max_rate_mbps)->required();
  app.add_option_function<double>(
         "--port-mbps",
         [&](double rate_mbps) { arguments.port = std::make_shared<rankcast::SharedPort>(rate_mbps * 1e6); },
         "Limits all downlinks together")
      ->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);
  std::vector<std::jthread> threads;
  for (size_t index = 0; index < arguments.thread_count; ++index) {
    const std::string device_name = "access" + std::to_string(index + 1);
    threads.emplace_back(rankcast::run_links, arguments, index,
                         rankcast::open_tun_device(arguments.server_namespace, device_name, IFF_VNET_HDR),
                         rankcast::open_tun_device(arguments.client_namespace, device_name, IFF_VNET_HDR));
  }
  std::cout << "ready\n" << std::flush;
}
