// Parses the input as a directory request, a directory reply and a denial proof. Accepted messages must
// round-trip.
#include "names/denial_proof.hpp"
#include "names/directory_messages.hpp"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  if (const auto request = rankcast::parse_directory_request({data, size})) {
    RANKCAST_ASSERT(rankcast::parse_directory_request(encode_directory_request(*request)) == request);
  }
  if (const auto reply = rankcast::parse_directory_reply({data, size})) {
    RANKCAST_ASSERT(rankcast::parse_directory_reply(encode_directory_reply(*reply)) == reply);
  }
  if (const auto proof = rankcast::parse_denial_proof({data, size})) {
    using rankcast::DirectoryOperation;
    for (const auto operation : {DirectoryOperation::kResolve, DirectoryOperation::kList}) {
      const rankcast::DirectoryRequest request{
          .operation = operation, .reference = {"/a"}, .name_prefix = "/"};
      const rankcast::DirectoryReply reply{.denial_proof = {data, data + size}};
      std::ignore = is_denial_confirmed(request, reply, proof->answers);
      RANKCAST_ASSERT(!verify_denial_proof(request, reply,
                                           *rankcast::make_root_of_trust(rankcast::derive_public_key({}))));
    }
  }
  return 0;
}
