#include "congestion/stream_sampler.hpp"

#include <gmock/gmock.h>

namespace rankcast {
namespace {

using testing::ElementsAre;
using testing::Pair;

/// Returns the delay and the slice count of each sample.
std::vector<std::pair<Duration, uint32_t>> take_samples(StreamSampler& sampler) {
  std::vector<std::pair<Duration, uint32_t>> samples;
  while (const auto sample = sampler.take_sample()) {
    samples.emplace_back(sample->arrival_time.time_since_epoch() - sample->arrival.send_time,
                         sample->arrival.stream_packet_count);
  }
  return samples;
}

TEST(StreamSamplerTest, SkipsALostPacketAndThoseThatWaitedForIt) {
  StreamSampler sampler;
  sampler.set_delay_source(DelaySource::kSlices);
  Duration send_time{};
  for (const Duration arrival_time : {30ms, 40ms, 50ms, 100ms, 100ms, 100ms, 100ms, 100ms, 111ms, 120ms})
    sampler.add_slice(TimePoint{arrival_time}, {.send_time = send_time += 10ms});
  EXPECT_THAT(take_samples(sampler), ElementsAre(Pair(20ms, 1), Pair(20ms, 1), Pair(21ms, 6)));
}

TEST(StreamSamplerTest, JoinsTheProbesOfAnotherWorkerWithLateSlices) {
  StreamSampler sampler;
  sampler.add_slice(TimePoint{20ms}, {});
  for (const Duration send_time : {16ms, 32ms, 48ms})
    sampler.add_probe(TimePoint{send_time + 19ms}, send_time + (7 * kProbePeriod));
  EXPECT_THAT(take_samples(sampler), testing::IsEmpty());
  for (Duration send_time = 1ms; send_time < 60ms; send_time += 1ms)
    sampler.add_slice(TimePoint{200ms}, {.send_time = send_time});
  EXPECT_THAT(take_samples(sampler), ElementsAre(Pair(19ms, 16), Pair(19ms, 16)));
}

TEST(StreamSamplerTest, CountsAllSlicesOfALongTimeWithoutProbes) {
  StreamSampler sampler;
  for (Duration send_time{}; send_time < 11s; send_time += 1ms)
    sampler.add_slice(TimePoint{send_time + 20ms}, {.send_time = send_time});
  for (const Duration send_time : {10'000ms, 10'016ms})
    sampler.add_probe(TimePoint{send_time + 20ms}, send_time);
  EXPECT_THAT(take_samples(sampler), ElementsAre(Pair(20ms, 10'000)));
}

}  // namespace
}  // namespace rankcast
