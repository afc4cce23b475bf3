// A trial changes the rate of one router of a path, its subject, and keeps the change if the path's goodput
// justifies it.
#pragma once

#include "client/goodput_meter.hpp"
#include "client/tcp_fallback.hpp"

namespace rankcast {

/// The members outlive each trial.
struct TrialContext {
  RouterSet* routers;
  const GoodputMeter* meter;
  TcpFallback* tcp_fallback;
};

class RouterTrial {
 public:
  /// With neither member, the trial continues.
  struct Outcome {
    std::optional<TrialResult> result;
    std::unique_ptr<RouterTrial> next_trial;
  };

  RouterTrial(const TrialContext& context, const Candidate& subject)
      : context_(context), subject_path_(subject.network_path) {}
  virtual ~RouterTrial() = default;

  /// Returns nullptr if the subject has been closed, which ends the trial.
  [[nodiscard]] Candidate* find_subject() const;

  /// Call it after each RouterSet::collect_deliveries().
  virtual void update_rate(Candidate& /*subject*/) {}
  virtual Outcome handle_window(TimePoint now, const GoodputWindow& window, Candidate& subject) = 0;

 protected:
  [[nodiscard]] const TrialContext& get_context() const { return context_; }

 private:
  TrialContext context_;
  NetworkPath subject_path_;
};

/// Opens `subject` at a limited rate. It stays if the goodput rises, or replaces a less preferred router.
std::unique_ptr<RouterTrial> start_addition(TimePoint now, const TrialContext& context,
                                            const GoodputWindow& window, Candidate& subject);

/// Limits `subject` to what the other routers do not deliver, and closes it when they deliver enough.
std::unique_ptr<RouterTrial> start_removal(const TrialContext& context, const GoodputWindow& window,
                                           Candidate& subject);

/// Opens an endpoint of the other transport, to test whether UDP is throttled.
std::unique_ptr<RouterTrial> start_transport_probe(TimePoint now, const TrialContext& context,
                                                   Candidate& subject);

/// Returns whether an active router has a higher tier or a clearly longer round trip than another.
bool has_inferior_router(const RouterSet& routers, const GoodputWindow& window);

/// Compares the tiers, then clearly different round trips, then the goodputs. `newcomer` has not shown its
/// goodput: it wins a tie only if it is the first in the order of preference.
Candidate& find_least_preferred(const RouterSet& routers, const GoodputWindow& window,
                                const Candidate* newcomer = nullptr);

}  // namespace rankcast
