// The single-core limits of a router's send path: the checksum, copy, coding and system calls that each slice
// needs, without any protocol logic. Slices come from a store that is much larger than the CPU caches.
#include <arpa/inet.h>
#include <fmt/core.h>
#include <netinet/udp.h>

#include <atomic>
#include <cstring>
#include <latch>
#include <thread>

#include "base/random.hpp"
#include "bench/cpu_rate.hpp"
#include "coding/generation.hpp"
#include "io/file_descriptor.hpp"
#include "wire/crc32c.hpp"

namespace rankcast {
namespace {

constexpr size_t kStoreGenerationCount = 4096;
constexpr size_t kHeaderBytes = 17;
constexpr size_t kDatagramBytes = kHeaderBytes + kSliceBytes + sizeof(uint32_t);
constexpr size_t kBatchPayloadBytes = kGenerationSize * kSliceBytes;

enum class SliceKind : uint8_t { kSystematic, kDense };

class BatchBuilder {
 public:
  BatchBuilder() : store_(kStoreGenerationCount) {
    for (auto& generation : store_) {
      generation = Generation::allocate(kGenerationBytes);
      std::ranges::generate(generation->get_mutable_bytes(), [&] { return static_cast<uint8_t>(random_()); });
    }
  }

  /// Returns kGenerationSize consecutive datagrams with the slices of a random stripe.
  ByteSpan build_batch(SliceKind kind) {
    std::array<SliceOutput, kGenerationSize> outputs;
    const size_t first_seed = kind == SliceKind::kDense ? kGenerationSize + random_.sample_below(1 << 30) : 0;
    for (size_t index = 0; index < outputs.size(); ++index) {
      outputs[index] = {static_cast<CoefficientSeed>(first_seed + index),
                        &batch_[(index * kDatagramBytes) + kHeaderBytes]};
    }
    const auto stripe = static_cast<StripeIndex>(random_.sample_below(kStripeCount));
    store_[random_.sample_below(store_.size())]->encode_slices(stripe, outputs);
    for (const SliceOutput& output : outputs) {
      const uint32_t checksum =
          compute_crc32c({output.payload - kHeaderBytes, kHeaderBytes + kSliceBytes}, 0);
      std::memcpy(output.payload + kSliceBytes, &checksum, sizeof checksum);
    }
    return batch_;
  }

  size_t hash_generation() {
    batch_[0] = compute_sha256(store_[random_.sample_below(store_.size())]->get_bytes())[0];
    return kGenerationBytes;
  }

 private:
  Random random_{1};
  std::vector<std::shared_ptr<Generation>> store_;
  Bytes batch_ = Bytes(kGenerationSize * kDatagramBytes);
};

void set_option(const FileDescriptor& socket, int level, int name, int value) {
  throw_if_failed(setsockopt(socket.get(), level, name, &value, sizeof value), "setsockopt");
}

/// A GSO sender and a GRO receiver on loopback. The receiver polls, so the sender never has to wake it.
class SocketPair {
 public:
  SocketPair() {
    sockaddr_in ipv4_address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    auto* address = reinterpret_cast<sockaddr*>(&ipv4_address);
    socklen_t address_size = sizeof ipv4_address;
    set_option(receiver_, SOL_SOCKET, SO_RCVBUF, 4 << 20);
    set_option(receiver_, SOL_UDP, UDP_GRO, 1);
    set_option(sender_, SOL_UDP, UDP_SEGMENT, kDatagramBytes);
    throw_if_failed(bind(receiver_.get(), address, address_size), "bind");
    throw_if_failed(getsockname(receiver_.get(), address, &address_size), "getsockname");
    throw_if_failed(connect(sender_.get(), address, address_size), "connect");
    receiver_thread_ = std::jthread([this](const std::stop_token& stop_token) {
      Bytes buffer(65'536);
      while (!stop_token.stop_requested()) {
        received_bytes_ +=
            std::max<ssize_t>(0, recv(receiver_.get(), buffer.data(), buffer.size(), MSG_DONTWAIT));
      }
    });
  }

  void send_batch(ByteSpan batch, size_t burst_packets) {
    const size_t burst_bytes = burst_packets * kDatagramBytes;
    for (size_t offset = 0; offset < batch.size(); offset += burst_bytes) {
      throw_if_failed(send(sender_.get(), &batch[offset], burst_bytes, 0), "send");
    }
    sent_bytes_ += batch.size();
  }

  [[nodiscard]] double get_received_percent() const {
    return 100.0 * static_cast<double>(received_bytes_) / static_cast<double>(sent_bytes_);
  }

 private:
  FileDescriptor receiver_ = adopt_descriptor(socket(AF_INET, SOCK_DGRAM, 0), "socket");
  FileDescriptor sender_ = adopt_descriptor(socket(AF_INET, SOCK_DGRAM, 0), "socket");
  size_t sent_bytes_ = 0;
  alignas(64) std::atomic<size_t> received_bytes_ = 0;
  std::jthread receiver_thread_;
};

double measure_send_rate(BatchBuilder& builder, SocketPair& sockets, SliceKind kind, size_t burst_packets) {
  return measure_gbps_per_core([&] {
    sockets.send_batch(builder.build_batch(kind), burst_packets);
    return kBatchPayloadBytes;
  });
}

void measure_send_path(BatchBuilder& builder, SliceKind kind, std::string_view label) {
  fmt::print("{:10} slices, not sent:          {:5.1f}\n", label, measure_gbps_per_core([&] {
               builder.build_batch(kind);
               return kBatchPayloadBytes;
             }));
  for (const size_t burst_packets : {1, 4, 8, 32}) {
    SocketPair sockets;
    const double rate_gbps = measure_send_rate(builder, sockets, kind, burst_packets);
    fmt::print("{:10} slices, {:2} per system call: {:5.1f} ({:.0f}% received)\n", label, burst_packets,
               rate_gbps, sockets.get_received_percent());
  }
}

/// Each sender has its own store and sockets, so the senders share only the kernel and the hardware.
void measure_scaling(size_t sender_count) {
  std::latch start_latch(static_cast<ptrdiff_t>(sender_count));
  std::atomic<double> total_gbps = 0;
  std::vector<std::jthread> senders(sender_count);
  for (std::jthread& sender : senders) {
    sender = std::jthread([&] {
      BatchBuilder builder;
      SocketPair sockets;
      start_latch.arrive_and_wait();
      total_gbps += measure_send_rate(builder, sockets, SliceKind::kSystematic, kGenerationSize);
    });
  }
  senders.clear();
  fmt::print("{} concurrent senders: {:.1f} Gbit/s per core\n", sender_count,
             total_gbps / static_cast<double>(sender_count));
}

}  // namespace
}  // namespace rankcast

/// The optional argument is a sender count, and selects only the measurement of that many concurrent senders.
int main(int argument_count, char** arguments) {
  if (argument_count > 1) {
    rankcast::measure_scaling(std::stoul(arguments[1]));
    return 0;
  }
  rankcast::BatchBuilder builder;
  fmt::print("Gbit/s of payload per core\nSHA-256 of generations: {:.1f}\n",
             rankcast::measure_gbps_per_core([&] { return builder.hash_generation(); }));
  measure_send_path(builder, rankcast::SliceKind::kSystematic, "systematic");
  measure_send_path(builder, rankcast::SliceKind::kDense, "dense");
}
