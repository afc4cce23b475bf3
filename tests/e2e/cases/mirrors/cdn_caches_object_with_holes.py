"""A release cannot be fetched through a CDN, because `mirror` has changed an object that the CDN has cached.

Promise: docs/mirrors.md, a mirror works on any CDN, which caches only `names/` briefly and is purged after an
unpublish.
Trigger: the unpublished 1.0 is the base of the public 1.1 and of 2.0 under embargo. The release of 2.0 fills
zeroed generations in an object of 1.0, whose URL stays the same. nginx caches `content/` for a day.
Expected: a fetch of 2.0 succeeds. With CONTROL=1, no console fetches 1.1 through the cache before the
release.
"""

from pathlib import Path

from connectors import MirroredNetwork, start_nginx
from harness import report_result, require_success
from operations import read_tree
from studio import IS_CONTROL, generate_bytes, write_tree

studio = MirroredNetwork()
kept, dropped, added = (generate_bytes(seed, 3_000_000) for seed in (1, 2, 3))
studio.require_command("publish", write_tree("first", {"a": kept, "b": dropped}), "/game/1.0")
studio.require_command("publish", write_tree("hotfix", {"a": kept}), "/game/1.1", "--base", "/game/1.0")
release_source = write_tree("second", {"a": kept, "b": dropped, "c": added})
studio.require_command("publish", release_source, "/game/2.0", "--base", "/game/1.0", "--embargo")
studio.require_command("unpublish", "/game/1.0")
require_success(studio.run_mirror())
start_nginx(
    studio.binary,
    "cdn",
    f"""
    proxy_cache_path {Path("cache").absolute()} keys_zone=objects:1m;
    server {{ listen 127.0.0.1:8080; root {Path("mirror").absolute()}; }}
    server {{
      listen 127.0.0.1:80;
      location / {{ proxy_pass http://127.0.0.1:8080; }}
      location /content/ {{
        proxy_pass http://127.0.0.1:8080; proxy_cache objects; proxy_cache_valid 200 1d;
        proxy_force_ranges on;
      }}
    }}""",
)
if not IS_CONTROL:
    require_success(studio.run_fetch("/game/1.1", ["http://127.0.0.1"], "other-console"))
studio.require_command("release", "/game/2.0")
require_success(studio.run_mirror())
fetch = studio.run_fetch("/game/2.0", ["http://127.0.0.1"], "output")
report_result(
    fetch.exit_code == 0 and read_tree("output") == read_tree(release_source),
    f"expected exit 0, got {fetch.format_outcome()}",
)
