#include "testbed/baselines/baseline_client.hpp"

#include "content/layout.hpp"

namespace rankcast::testbed {
namespace {

bool add_slice(Decoder& decoder, const ReceivedSlice& slice) {
  if (slice.coefficients.empty()) return decoder.add_slice(slice.stripe, slice.seed, slice.payload, 0);
  return decoder.add_slice(slice.stripe, ByteReader(slice.coefficients).read_array<kGenerationSize>(),
                           slice.payload, 0);
}

}  // namespace

BaselineClient::BaselineClient(const FetchOptions& options, CallbackOutput::Callback handle_generation)
    : handle_generation_(std::move(handle_generation)),
      faces_(options.faces),
      resolver_(faces_, *options.trust_store) {
  for (const PathOptions& path : options.paths) faces_.open_face(path.routers.front());
  resolver_.resolve_name({options.name},
                         [this](TimePoint, const Result<std::shared_ptr<const Manifest>>& manifest) {
                           manifest_ = manifest.value_or(nullptr);
                           if (!manifest) result_ = tl::unexpected(manifest.error());
                         });
}

void BaselineClient::handle_datagram(TimePoint now, const NetworkPath& path, ByteSpan datagram) {
  faces_.handle_datagram(now, path, datagram);
}

TimePoint BaselineClient::poll(TimePoint now, DatagramSink& sink) {
  TimePoint deadline = resolver_.poll(now);
  if (manifest_ && progress_.verified_bytes == manifest_->size_bytes) {
    result_ = Result<>{};
    faces_.close_all_faces();
  } else if (manifest_) {
    deadline = std::min(deadline, send_requests(now, sink));
  }
  return std::min(deadline, faces_.poll(now, sink));
}

std::optional<GenerationIndex> BaselineClient::open_next_generation() {
  const ContentLayout layout(manifest_->size_bytes);
  if (next_generation_index_ == layout.get_data_generation_count()) return std::nullopt;
  decoders_.try_emplace(next_generation_index_, layout.get_generation_size(next_generation_index_),
                        faces_.get_options().hooks.payload_mode);
  return next_generation_index_++;
}

StripeCounts BaselineClient::get_generation_ranks(GenerationIndex index) const {
  return get_full_ranks(ContentLayout(manifest_->size_bytes).get_generation_size(index));
}

StripeCounts BaselineClient::get_missing_ranks(GenerationIndex index) const {
  const auto decoder = decoders_.find(index);
  if (decoder == decoders_.end()) return {};
  StripeCounts ranks = get_generation_ranks(index);
  std::ranges::transform(ranks, decoder->second.get_ranks(), ranks.begin(), std::minus{});
  return ranks;
}

bool BaselineClient::decode_slice(GenerationIndex index, const ReceivedSlice& slice) {
  ++counters_.slices_received;
  const auto decoder = decoders_.find(index);
  if (decoder == decoders_.end() || !add_slice(decoder->second, slice)) {
    ++counters_.slices_non_innovative;
    return false;
  }
  if (decoder->second.is_complete()) {
    const std::shared_ptr<const Generation> generation = decoder->second.finish_generation();
    progress_.verified_bytes += generation->get_size();
    handle_generation_(index, *generation);
    decoders_.erase(decoder);
  }
  return true;
}

}  // namespace rankcast::testbed
