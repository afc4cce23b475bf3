// Takes memory back from faces that pin generations without consuming them. It acts only while PIT entries
// wait for memory, and only on addresses that pin more than their share. One worker owns it.
#pragma once

#include <map>

#include "base/address.hpp"
#include "base/identifiers.hpp"
#include "base/time.hpp"

namespace rankcast {

struct FaceUsage {
  FaceId face_id{};
  IpAddress address;
  size_t answer_count = 0;  ///< Answered Interests that have not ended. Each pins one generation.
  uint64_t bytes_sent = 0;
  Duration rtt{};
  size_t omitted_stripe_count = 0;  ///< The stripes of those generations that are not pinned.
};

struct ShedDecision {
  FaceId face_id{};
  size_t retained_count = 0;
};

class PinLimiter {
 public:
  /// Returns the faces that must release answers, and restricts their new Interests for a few seconds. The
  /// addresses of `faces` divide `shared_count` generations equally, however slowly they read them. If it is
  /// 0, sent bytes without a completed answer allow only one. No rate allows more than `max_address_count`
  /// answers on the many faces of one address, unless most of these omit stripes.
  std::vector<ShedDecision> select_faces(TimePoint now, std::span<const FaceUsage> faces, size_t shared_count,
                                         size_t max_address_count = SIZE_MAX);

  /// Returns the most open Interests that the face may have, or nullopt if it is not restricted.
  [[nodiscard]] std::optional<size_t> find_interest_limit(TimePoint now, FaceId face_id) const;
  void count_answer(FaceId face_id);
  void remove_face(FaceId face_id);

 private:
  struct Observation {
    TimePoint time;
    uint64_t bytes_sent = 0;
    size_t answer_count = 0;
    size_t later_answer_count = 0;
  };

  struct Restriction {
    TimePoint start_time;
    size_t interest_limit = 0;
  };

  /// Returns the generations that the face's rate allows, or nullopt unless it has held more for a whole
  /// observation period.
  std::optional<size_t> observe_face(TimePoint now, const FaceUsage& face, double max_unconfirmed_count);

  std::map<FaceId, Observation> observations_;
  std::map<FaceId, Restriction> restrictions_;
};

}  // namespace rankcast
