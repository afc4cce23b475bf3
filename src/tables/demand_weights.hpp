// The number of consoles that wait for each content, directly or behind other routers.
#pragma once

#include <map>

#include "tables/demand.hpp"

namespace rankcast {

class DemandWeights {
 public:
  /// Bounds what one faulty router can take from the others.
  static constexpr uint16_t kMaxNeighborWeight = 4096;

  void add_demand(const Demand& demand) {
    ContentLoad& content = contents_[demand.interest.key.content_id];
    FaceLoad& face = content.faces[demand.id.face];
    const uint16_t weight = demand.client_address ? 1 : std::min(demand.interest.weight, kMaxNeighborWeight);
    content.total_weight = content.total_weight + weight - face.weight;
    if (demand.client_address && face.demand_count == 0) {
      ++content.client_count;
      ++content.console_face_counts[demand.requester];
    }
    face = {face.demand_count + 1, weight};
  }

  void remove_demand(const Demand& demand) {
    const auto content = contents_.find(demand.interest.key.content_id);
    const auto face = content->second.faces.find(demand.id.face);
    if (--face->second.demand_count > 0) return;
    content->second.total_weight -= face->second.weight;
    if (demand.client_address) {
      --content->second.client_count;
      std::map<NodeId, size_t>& face_counts = content->second.console_face_counts;
      if (--face_counts[demand.requester] == 0) face_counts.erase(demand.requester);
    }
    content->second.faces.erase(face);
    if (content->second.faces.empty()) contents_.erase(content);
  }

  /// Returns the sum of the latest weights of the faces that wait for the content, and at least 1.
  [[nodiscard]] uint16_t get_weight(const ContentId& content_id) const {
    return read_weight(content_id, &ContentLoad::total_weight);
  }

  /// Like get_weight(), but only for the faces of clients.
  [[nodiscard]] uint16_t get_client_weight(const ContentId& content_id) const {
    return read_weight(content_id, &ContentLoad::client_count);
  }

  /// Returns how many consoles wait for the content. Each can have several faces.
  [[nodiscard]] size_t get_console_count(const ContentId& content_id) const {
    const auto content = contents_.find(content_id);
    return content == contents_.end() ? 0 : content->second.console_face_counts.size();
  }

 private:
  struct FaceLoad {
    size_t demand_count = 0;
    uint16_t weight = 0;
  };
  struct ContentLoad {
    size_t total_weight = 0;
    size_t client_count = 0;
    std::map<WorkerFaceId, FaceLoad> faces;
    std::map<NodeId, size_t> console_face_counts;
  };

  [[nodiscard]] uint16_t read_weight(const ContentId& content_id, size_t ContentLoad::* field) const {
    const auto content = contents_.find(content_id);
    const size_t weight = content == contents_.end() ? 0 : content->second.*field;
    return static_cast<uint16_t>(std::clamp<size_t>(weight, 1, UINT16_MAX));
  }

  std::map<ContentId, ContentLoad> contents_;
};

}  // namespace rankcast
