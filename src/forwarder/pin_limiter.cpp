#include "forwarder/pin_limiter.hpp"

#include <utility>

#include "base/geometry.hpp"

namespace rankcast {
namespace {

/// Longer than the request window of any consumer.
constexpr Duration kMaxDrainTime = 4s;

/// A face that has sent everything waits one round trip for the loss reports on its answers.
constexpr Duration kMinObservationTime = 300ms;
constexpr Duration kMaxObservationTime = 500ms;

/// A slow console completes no answer in one period, so its sent bytes count instead. The cap applies to a
/// face that accepts slices and never settles them.
constexpr double kMaxUnconfirmedCount = 4;

/// An older observation is from an earlier shortage, and the face may have been idle since.
constexpr Duration kObservationLifetime = 1s;

/// A face that retains nothing may open one Interest again after kExclusionTime.
constexpr Duration kExclusionTime = 1s;
constexpr Duration kRestrictionTime = 5s;

/// More than the paths of one console.
constexpr size_t kManyFacesCount = 8;

}  // namespace

std::vector<ShedDecision> PinLimiter::select_faces(TimePoint now, std::span<const FaceUsage> faces,
                                                   size_t shared_count, size_t max_address_count) {
  struct AddressUsage {
    size_t stripe_count = 0;
    size_t pinning_face_count = 0;
    size_t striped_face_count = 0;
    size_t granted_count = 0;
  };
  std::map<IpAddress, AddressUsage> addresses;
  for (const FaceUsage& face : faces) {
    addresses[face.address].stripe_count += (face.answer_count * kStripeCount) - face.omitted_stripe_count;
    addresses[face.address].pinning_face_count += face.answer_count > 0 ? 1 : 0;
    addresses[face.address].striped_face_count += face.omitted_stripe_count > 0 ? 1 : 0;
  }

  std::vector<ShedDecision> decisions;
  for (const FaceUsage& face : faces) {
    const size_t address_share = (shared_count + addresses.size() - 1) / addresses.size();
    AddressUsage& address = addresses[face.address];
    const size_t pinned_count = address.stripe_count / kStripeCount;
    std::optional<size_t> allowed_count =
        observe_face(now, face, shared_count == 0 ? 1 : kMaxUnconfirmedCount);
    // Answers from single stripes return their memory to the admission queue, which is fair between
    // addresses.
    const bool is_striped = 2 * address.striped_face_count >= address.pinning_face_count;
    if (face.answer_count > 0 && address.pinning_face_count >= kManyFacesCount && !is_striped &&
        pinned_count > max_address_count) {
      allowed_count = 0;
    }
    if (!allowed_count || pinned_count <= address_share) continue;
    const size_t retained_count = *allowed_count + (address.granted_count++ < address_share ? 1 : 0);
    observations_.at(face.face_id).answer_count = retained_count;
    restrictions_[face.face_id] = {now, retained_count};
    decisions.push_back({face.face_id, retained_count});
  }
  return decisions;
}

std::optional<size_t> PinLimiter::observe_face(TimePoint now, const FaceUsage& face,
                                               double max_unconfirmed_count) {
  if (face.answer_count == 0) {
    observations_.erase(face.face_id);
    return std::nullopt;
  }
  const Observation current{now, face.bytes_sent, face.answer_count};
  Observation& stored = observations_.try_emplace(face.face_id, current).first->second;
  const Duration elapsed_time = now - stored.time;
  if (elapsed_time < std::clamp(3 * face.rtt, kMinObservationTime, kMaxObservationTime)) return std::nullopt;
  const Observation previous = std::exchange(stored, current);
  const double period_count = to_seconds(kMaxDrainTime) / to_seconds(elapsed_time);
  const double completed_count = static_cast<double>(previous.answer_count + previous.later_answer_count) -
                                 static_cast<double>(face.answer_count);
  const double sent_count = static_cast<double>(face.bytes_sent - previous.bytes_sent) / kGenerationBytes;
  const auto allowed_count = static_cast<size_t>(
      std::max(completed_count * period_count, std::min(sent_count * period_count, max_unconfirmed_count)));
  if (elapsed_time > kObservationLifetime ||
      std::min(previous.answer_count, face.answer_count) <= allowed_count) {
    return std::nullopt;
  }
  return allowed_count;
}

std::optional<size_t> PinLimiter::find_interest_limit(TimePoint now, FaceId face_id) const {
  const auto found = restrictions_.find(face_id);
  if (found == restrictions_.end()) return std::nullopt;
  const auto& [start_time, interest_limit] = found->second;
  if (now >= start_time + kRestrictionTime) return std::nullopt;
  return now < start_time + kExclusionTime ? interest_limit : std::max<size_t>(interest_limit, 1);
}

void PinLimiter::count_answer(FaceId face_id) {
  if (const auto found = observations_.find(face_id); found != observations_.end()) {
    ++found->second.later_answer_count;
  }
}

void PinLimiter::remove_face(FaceId face_id) {
  observations_.erase(face_id);
  restrictions_.erase(face_id);
}

}  // namespace rankcast
