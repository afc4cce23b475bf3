"""Detects this fault: with another version of libzstd, a repeated publish cannot repair a generation that is
damaged on every origin.

The second publish has a preloaded ZSTD_compress() whose frames are valid but different. If it fails, its
error must name zstd, and the remedy in that error must work.
Expected: the publish exits 0. With CONTROL=1, it has the same library.
"""

from harness import (build_preload_environment, create_network, flip_bit, report_result, require_condition,
                     require_success)
from operations import IS_CONTROL, read_tree
from trees import create_tree, fetch_tree, publish_tree

OTHER_ENCODER_SOURCE = """
    #include <zstd.h>
    size_t ZSTD_compress(void* output, size_t capacity, const void* input, size_t size, int level) {
      ZSTD_CCtx* context = ZSTD_createCCtx();
      ZSTD_CCtx_setParameter(context, ZSTD_c_checksumFlag, 1);
      size_t result = ZSTD_compress2(context, output, capacity, input, size);
      ZSTD_freeCCtx(context);
      return result;
    }"""

network = create_network()
environment = {} if IS_CONTROL else build_preload_environment(OTHER_ENCODER_SOURCE)
origins = network.start_origins(2)
source = create_tree("build", {"world.pak": network.rng.randbytes(600_000).hex().encode()})
content_id = require_success(publish_tree(network, origins, source, "/game/1")).result["content_id"]
for origin in origins:
    flip_bit(origin.store / f"content/{content_id}.data", 1000)
publish = publish_tree(network, origins, source, "/game/1", environment=environment)
if publish.exit_code != 0:
    require_condition("libzstd of the first publish" in publish.stderr, publish.format_outcome())
    require_success(publish_tree(network, origins, source, "/game/1a", environment=environment))
require_success(fetch_tree(network, origins, "/game/1" if publish.exit_code == 0 else "/game/1a", "output"))
require_condition(read_tree("output") == read_tree(source), "the output differs from the source")
report_result(publish.exit_code == 0, f"expected exit 0, got {publish.format_outcome()}")
