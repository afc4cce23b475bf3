#include "ordering/console_table.hpp"

#include <ranges>
#include <set>

namespace rankcast {
namespace {

/// The model lets a face without a declaration exceed its present rate by this factor, so that it can grow.
constexpr double kUndeclaredGrowth = 1.25;

/// A console may receive this multiple of its declared size, for hash pages and repeated generations.
constexpr double kMaxSizeRatio = 1.25;

/// A size or a rate counts as at most this multiple of the upper quintile, because it can be false.
constexpr double kMaxOutlierRatio = 4;

constexpr double kMinWeight = 0.01;
constexpr double kGoodputWeight = 1.0 / kSamplesPerPeriod;

bool has_exceeded_size(const Console& console, const ServiceDemand& demand) {
  return console.delivered_bytes > kMaxSizeRatio * static_cast<double>(demand.total_bytes);
}

/// Reorders `consoles`, which is not empty.
double compute_outlier_limit(std::vector<Console*>& consoles, auto get_value) {
  const auto quintile = consoles.begin() + (std::ssize(consoles) * 4 / 5);
  std::ranges::nth_element(consoles, quintile, {}, get_value);
  return kMaxOutlierRatio * std::invoke(get_value, *quintile);
}

}  // namespace

std::optional<size_t> ConsoleTable::find_index(uint64_t fetch_id) const {
  const auto entry = std::ranges::lower_bound(fetch_ids_, fetch_id);
  if (entry == fetch_ids_.end() || *entry != fetch_id) return std::nullopt;
  return entry - fetch_ids_.begin();
}

const Console* ConsoleTable::find_console(const FaceReport& report) const {
  const std::optional<size_t> index = report.demand ? find_index(report.demand->fetch_id) : std::nullopt;
  const Console* console = index ? &consoles_[*index].second : nullptr;
  return console == nullptr || has_exceeded_size(*console, *report.demand) ? nullptr : console;
}

void ConsoleTable::add_new_consoles(std::span<const std::vector<FaceReport>> reports) {
  std::set<uint64_t> new_ids;
  for (const FaceReport& report : reports | std::views::join) {
    if (report.demand && !find_index(report.demand->fetch_id)) new_ids.insert(report.demand->fetch_id);
  }
  const auto old_count = std::ssize(consoles_);
  for (const uint64_t fetch_id : new_ids) {
    consoles_.emplace_back(fetch_id, Console{});
    fetch_ids_.push_back(fetch_id);
  }
  std::ranges::inplace_merge(consoles_, consoles_.begin() + old_count, {}, &ConsoleList::value_type::first);
  std::ranges::inplace_merge(fetch_ids_, fetch_ids_.begin() + old_count);
}

void ConsoleTable::remove_disconnected_consoles(const std::function<bool(const Console&)>& is_retained) {
  std::erase_if(consoles_, [&](const auto& entry) {
    return entry.second.face_count == 0 && !is_retained(entry.second);
  });
  fetch_ids_.resize(consoles_.size());
  std::ranges::transform(consoles_, fetch_ids_.begin(), &ConsoleList::value_type::first);
}

PortSample ConsoleTable::update_consoles(std::span<const std::vector<FaceReport>> reports, double interval_s,
                                         double capacity) {
  for (auto& [fetch_id, console] : consoles_) {
    console.face_count = 0;
    console.demand_rate = console.goodput = console.max_face_rate = 0;
    console.equal_goodput.reset();
    console.mean_goodput *= 1 - kGoodputWeight;
  }
  add_new_consoles(reports);
  undeclared_fetches_.clear();
  totals_ = {};
  for (double count = 0; const FaceReport& report : reports | std::views::join) {
    add_report(report, interval_s);
    totals_.cpu_load += (report.cpu_load - totals_.cpu_load) / ++count;
    totals_.core_wait_load += (report.core_wait_load - totals_.core_wait_load) / count;
  }
  return add_demands(capacity);
}

void ConsoleTable::add_undeclared_face(const FaceReport& report) {
  totals_.has_bypass_check |= report.is_measuring_link;
  totals_.demand_rate += report.goodput;
  totals_.link_rate += report.goodput;
  if (report.goodput > 0) undeclared_fetches_.push_back({kUndeclaredGrowth * report.goodput, 1, INFINITY});
}

void ConsoleTable::add_report(const FaceReport& report, double interval_s) {
  totals_.goodput += report.goodput;
  totals_.loss_rate += report.loss_rate;
  if (!report.demand) {
    add_undeclared_face(report);
    return;
  }
  Console& console = consoles_[*find_index(report.demand->fetch_id)].second;
  ServiceDemand& demand = console.demand;
  if (console.face_count++ == 0) {
    // An update learns its size as it proceeds.
    if (console.is_in_model) {
      console.fetch.remaining_bytes =
          std::max(0.0, console.fetch.remaining_bytes + static_cast<double>(report.demand->total_bytes) -
                            static_cast<double>(demand.total_bytes));
    }
    demand = *report.demand;
    console.uses_tcp = report.uses_tcp;
  } else {
    demand.face_rate_bps += report.demand->face_rate_bps;
    demand.is_path_idle |= report.demand->is_path_idle;
    demand.remaining_bytes = std::min(demand.remaining_bytes, report.demand->remaining_bytes);
  }
  if (const double rate = to_byte_rate(report.demand->face_rate_bps); rate >= console.max_face_rate) {
    console.max_face_rate = rate;
    console.address = report.address;
  }
  if (report.equal_goodput) console.equal_goodput = console.equal_goodput.value_or(0) + *report.equal_goodput;
  console.goodput += report.goodput;
  console.mean_goodput += kGoodputWeight * report.goodput;
  console.delivered_bytes += report.goodput * interval_s;
  const double free_rate =
      to_byte_rate(std::min(report.demand->free_rate_bps, report.demand->console_rate_bps));
  if (has_exceeded_size(console, *report.demand)) {
    add_undeclared_face(report);
  } else {
    totals_.link_rate += free_rate;
    console.demand_rate += report.is_backlogged ? free_rate : std::min(free_rate, report.goodput);
  }
  console.fetch.max_rate = std::max({to_byte_rate(demand.console_rate_bps), console.mean_goodput, 1.0});
  console.fetch.weight =
      std::clamp(to_byte_rate(demand.face_rate_bps) / std::max(to_byte_rate(demand.console_rate_bps), 1.0),
                 kMinWeight, 1.0);
}

std::vector<Console*> ConsoleTable::list_connected_consoles() {
  std::vector<Console*> consoles;
  for (auto& [fetch_id, console] : consoles_) {
    if (console.face_count > 0) consoles.push_back(&console);
  }
  return consoles;
}

PortSample ConsoleTable::add_demands(double capacity) {
  std::vector<Console*> consoles = list_connected_consoles();
  totals_.backlogged_rate = totals_.demand_rate;
  totals_.console_count = consoles.size();
  if (consoles.empty()) return totals_;
  const double max_bytes = compute_outlier_limit(consoles, &Console::get_remaining_bytes);
  const double max_rate = std::min(capacity, compute_outlier_limit(consoles, &Console::demand_rate));
  for (Console* console : consoles) {
    totals_.backlogged_rate += console->demand_rate;
    console->demand_rate = std::min(console->demand_rate, max_rate);
    totals_.demand_rate += std::min(console->demand_rate, console->shown.limit);
    totals_.has_bypass_check |= console->needs_check && console->needs_bypass_check && console->is_served();
    totals_.declared_backlog_bytes += console->fetch.weight * console->get_remaining_bytes();
    totals_.backlog_bytes += console->fetch.weight * std::min(console->get_remaining_bytes(), max_bytes);
  }
  return totals_;
}

}  // namespace rankcast
