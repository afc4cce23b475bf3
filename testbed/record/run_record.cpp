#include "testbed/record/run_record.hpp"

#include <algorithm>
#include <functional>

namespace rankcast::testbed {
namespace {

template <class Element>
void append_elements(std::vector<Element>& destination, const std::vector<Element>& source) {
  destination.insert(destination.end(), source.begin(), source.end());
}

}  // namespace

std::string_view to_string(Outcome outcome) {
  constexpr std::array kNames{"unfinished", "success", "unavailable", "error", "cancelled"};
  return kNames.at(static_cast<size_t>(outcome));
}

void TimeSeries::add_series(const TimeSeries& other) {
  for (size_t index = 0; index < kSeriesCount; ++index) {
    std::vector<double>& sums = values[index];
    sums.resize(std::max(sums.size(), other.values[index].size()));
    std::ranges::transform(other.values[index], sums, sums.begin(), std::plus{});
  }
}

void merge_record(RunRecord& total, const RunRecord& shard) {
  total.end_s = std::max(total.end_s, shard.end_s);
  total.wall_time_s = std::max(total.wall_time_s, shard.wall_time_s);
  append_elements(total.clients, shard.clients);
  append_elements(total.nodes, shard.nodes);
  append_elements(total.publishes, shard.publishes);
  append_elements(total.unscheduled_exits, shard.unscheduled_exits);
  append_elements(total.emulators, shard.emulators);
  total.series.add_series(shard.series);
  for (const std::string& note : shard.notes) {
    if (std::ranges::find(total.notes, note) == total.notes.end()) total.notes.push_back(note);
  }
}

}  // namespace rankcast::testbed
