#include "client/fetch_output.hpp"

#include "content/layout.hpp"
#include "content/manifest.hpp"

namespace rankcast {

void CallbackOutput::begin_content(TimePoint now, std::shared_ptr<const Manifest> manifest,
                                   FetchOutputListener& listener) {
  listener_ = &listener;
  missing_count_ = ContentLayout(manifest->size_bytes).get_data_generation_count();
  if (missing_count_ == 0) {
    listener.handle_output_verified(now);
  } else {
    listener.request_range(0, missing_count_);
  }
}

void CallbackOutput::handle_generation(TimePoint now, const GenerationKey& key,
                                       std::shared_ptr<const Generation> generation) {
  callback_(key.index, *generation);
  if (--missing_count_ == 0) listener_->handle_output_verified(now);
}

}  // namespace rankcast
