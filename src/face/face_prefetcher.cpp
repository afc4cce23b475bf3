#include "face/face_prefetcher.hpp"

#include "base/prefetch.hpp"

namespace rankcast {

void FacePrefetcher::add_face(const Face& face) {
  prefetch_object(face);
  faces_.push_back(&face);
}

void FacePrefetcher::add_face_info(const Face& face) {
  __builtin_prefetch(&face.info.path);
  __builtin_prefetch(&face.info.send_rate_limit_pps);
  __builtin_prefetch(static_cast<const void*>(&face.session));
  faces_.push_back(&face);
}

void FacePrefetcher::prefetch_counts() {
  for (const Face* face : faces_) {
    if (face->session) prefetch_object(*face->session);
  }
  faces_.clear();
}

void FacePrefetcher::prefetch_sessions() {
  std::erase_if(faces_, [](const Face* face) { return face->udp_transport == nullptr; });
  // Each loop follows one more pointer of all faces, so that their cache misses overlap.
  for (const Face* face : faces_) {
    prefetch_object(*face->session);
    prefetch_object(*face->udp_transport);
  }
  for (const Face* face : faces_) {
    face->session->get_answers().prefetch_queue();
    face->udp_transport->prefetch_runs();
  }
  for (const Face* face : faces_) {
    if (const OpenInterest* open_interest = face->session->get_answers().find_next_interest())
      prefetch_object(*open_interest);
  }
  for (const Face* face : faces_) {
    if (const OpenInterest* open_interest = face->session->get_answers().find_next_interest())
      prefetch_memory(open_interest->source.get(), kCacheLineBytes);
  }
  faces_.clear();
}

}  // namespace rankcast
