#include "origin/revocation_store.hpp"

namespace rankcast {

RevocationStore::RevocationStore(const StoreRecords& loaded, const FaceTable& faces, RoutingAgent& routing,
                                 RecordWriter& writer)
    : faces_(&faces), routing_(&routing), writer_(&writer) {
  for (const LoadedRecord& loaded_record : loaded.records) {
    if (const auto* revocation = std::get_if<NodeRevocation>(&loaded_record.record))
      routing.add_revocation(*revocation);
  }
}

void RevocationStore::revoke_node(const NodeRevocation& revocation,
                                  const std::function<void(const Result<>&)>& handle_result) {
  if (!is_revocation_valid(revocation, faces_->get_options().identity->get_root_key())) {
    handle_result(make_error(ErrorCode::kUntrusted,
                             "the revocation of {} is not signed with the origin's network key",
                             revocation.name));
    return;
  }
  routing_->add_revocation(revocation);
  writer_->write_record(revocation);
  writer_->run_after_writes([this, revocation, handle_result] {
    handle_result(writer_->is_durable(revocation)
                      ? Result<>{}
                      : make_error(ErrorCode::kIo, "cannot store the revocation: {}",
                                   writer_->get_last_error_message()));
  });
}

}  // namespace rankcast
