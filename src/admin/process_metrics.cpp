#include "admin/process_metrics.hpp"

#include <unistd.h>

#include <ctime>
#include <fstream>
#include <sstream>

namespace rankcast {
namespace {

const std::time_t kStartTime = std::time(nullptr);

uint64_t get_resident_bytes() {
  uint64_t virtual_page_count = 0;
  uint64_t resident_page_count = 0;
  std::ifstream("/proc/self/statm") >> virtual_page_count >> resident_page_count;
  return resident_page_count * static_cast<uint64_t>(::getpagesize());
}

/// Returns the messages that interface queues of this network namespace have refused. Linux reports them to
/// the sender as sent, unless its socket also accepts ICMP errors
/// (journal/bugs/links/interface-queue-drops.md).
uint64_t read_udp_send_error_count() {
  uint64_t total_count = 0;
  std::ifstream ipv4_file("/proc/self/net/snmp");
  // Lines of names alternate with lines of values.
  for (std::string names, values; std::getline(ipv4_file, names) && std::getline(ipv4_file, values);) {
    if (!names.starts_with("Udp:")) continue;
    std::istringstream name_stream(names);
    std::istringstream value_stream(values);
    for (std::string word; name_stream >> word && word != "SndbufErrors";) value_stream >> word;
    value_stream >> total_count;
  }
  std::ifstream ipv6_file("/proc/self/net/snmp6");
  uint64_t count = 0;
  for (std::string name; ipv6_file >> name >> count;) total_count += name == "Udp6SndbufErrors" ? count : 0;
  return total_count;
}

}  // namespace

void collect_process_metrics(MetricList& metrics) {
  metrics.metrics.push_back({.name = "process_cpu_seconds_total",
                             .help = "User and system CPU time.",
                             .value = static_cast<double>(std::clock()) / CLOCKS_PER_SEC});
  metrics.add_drop_counter("send_buffer_full", read_udp_send_error_count());
  metrics.add_gauge("process_resident_memory_bytes", "Resident memory.", get_resident_bytes());
  metrics.add_gauge("process_start_time_seconds", "Start time since the Unix epoch.",
                    static_cast<uint64_t>(kStartTime));
}

}  // namespace rankcast
