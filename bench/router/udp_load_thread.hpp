// UDP consoles that share one socket, each with its own loopback address. The thread polls the socket, so the
// router never pays for waking it, as it would not for a remote console.
//
// A console runs the real FaceTable ahead of the clock: it handles a packet as soon as the socket delivers
// it, with the arrival time that its links compute. Only its own packets wait for their real time.
#pragma once

#include "bench/router/content_reader.hpp"
#include "bench/router/timer_wheel.hpp"
#include "entitlement/token_presenter.hpp"
#include "io/receive_batch.hpp"
#include "io/send_batch.hpp"
#include "io/udp_socket.hpp"
#include "testbed/link/link.hpp"

namespace rankcast {

class UdpLoadThread final : public LoadThread, DatagramSink {
 public:
  /// Creates every `thread_count`-th UDP console.
  UdpLoadThread(const LoadOptions& load_options, const PatternCatalog& pattern_catalog, size_t thread_index);
  void run_loop(const std::stop_token& stop_token) override;

 private:
  struct Console final : ReaderTable {
    Console(LoadThread& thread, size_t client_index, const NetworkPath& console_path);
    ContentReader& get_reader_by_index(size_t /*client_index*/) override { return reader; }
    ContentReader& get_reader_by_face(FaceId /*face_id*/) override { return reader; }

    TokenPresenter presenter{faces};
    ContentReader reader;
    NetworkPath path;
    testbed::LinkModel downlink;
    testbed::LinkModel uplink;
    std::vector<testbed::LinkModel*> downlink_route;
    TimePoint deadline;
    TimePoint time;  ///< The latest time that the console has seen.
    int64_t timer_tick = INT64_MAX;
  };
  struct UplinkPacket {
    const Console* console;
    Bytes bytes;
    TimePoint arrival_time;
  };

  MutableByteSpan allocate_datagrams(const NetworkPath& path, size_t size_bytes, size_t count) override;
  void advance_console(Console& console, TimePoint end_time);
  void schedule_timer(Console& console);
  void deliver_datagram(TimePoint send_time, Duration port_delay, Console& console, ByteSpan datagram);
  void deliver_message(TimePoint send_time, const ReceivedMessage& message);
  void send_uplink_packets();

  Duration timer_lookahead_;
  Duration poll_delay_;
  UdpSocket socket_;
  SendBatch send_batch_;
  ReceiveBatch receive_batch_;
  std::deque<testbed::LinkModel> shared_links_;
  std::deque<Console> consoles_;
  std::vector<Bytes> sent_datagrams_;
  TimerWheel<Console*> timers_;
  TimerWheel<UplinkPacket> uplink_packets_;
};

}  // namespace rankcast
