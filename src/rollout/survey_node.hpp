// A publisher that surveys the network through some of its nodes, once or repeatedly.
#pragma once

#include "base/random.hpp"
#include "rollout/survey_relay.hpp"
#include "rollout/survey_result.hpp"

namespace rankcast {

struct SurveyOptions {
  FaceTableOptions faces;                ///< Of a publisher.
  std::vector<SocketAddress> addresses;  ///< Routers or origins. One is enough.
  std::string name;                      ///< NAME or NAME@CONTENT_ID.
  bool starts_prefetch = false;  ///< The routers prefetch the name for as long as the surveys continue.
  Duration interval = 1s;        ///< Between the starts of two surveys.
  Duration timeout = 10s;        ///< The longest time without any session.
};

class SurveyNode final : public Node {
 public:
  /// Returns whether another survey should follow.
  using ResultHandler = std::function<bool(TimePoint, SurveyResult)>;

  SurveyNode(SurveyOptions options, ResultHandler handle_result);

  void handle_datagram(TimePoint now, const NetworkPath& path, ByteSpan datagram) override {
    faces_.handle_datagram(now, path, datagram);
  }
  TimePoint poll(TimePoint now, DatagramSink& sink) override;

  /// Has a value once the handler has returned false, or no address has answered in time.
  [[nodiscard]] const std::optional<Result<>>& get_result() const { return result_; }

 private:
  /// Returns the next deadline.
  TimePoint start_survey_if_connected(TimePoint now);
  void start_survey(TimePoint now);
  void finish_survey(TimePoint now);
  [[nodiscard]] Error describe_connection_failure() const;

  SurveyOptions options_;
  ResultHandler handle_result_;
  FaceTable faces_;
  SurveyRelay relay_{faces_};
  SecureRandom random_;
  std::optional<PrefetchId> prefetch_id_;
  std::vector<SurveyReply> replies_;
  std::optional<TimePoint> survey_start_time_;  ///< Set while a survey runs.
  TimePoint next_survey_time_ = kNoDeadline;
  TimePoint connection_deadline_ = kNoDeadline;
  std::optional<Result<>> result_;
};

}  // namespace rankcast
