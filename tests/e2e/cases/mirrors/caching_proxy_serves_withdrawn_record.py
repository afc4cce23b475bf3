"""Behind a caching proxy, a console installs a channel's withdrawn target, although the mirror is up to date.

The request for a record has no Cache-Control. A cache then reuses a static file for a part of its age (RFC
9111, 4.2.2), which is 20% in Squid's default configuration, and the studio can neither configure nor purge
that cache.

Promise: docs/mirrors.md, "A fetch reads the record each minute", and a cache keeps `names/` "for about a
minute".
Trigger: the proxy has stored a record that was 2 hours old. The studio rolls the channel back, and withdraws
the build. Two minutes after the first console, a second one fetches the channel.
Expected: the channel's current target. CONTROL=1 uses no proxy.
"""

import re
import urllib.parse
from pathlib import Path

from connectors import MirrorServer
from harness import hash_file, report_result, require_success
from platform_support import IS_CONTROL, OUTPUT, VERSION_NAME, MirroredFile, parse_range

FRESHNESS_LIFETIME_S = 0.2 * 2 * 3600
cached_files, cache_age_s = {}, 0


def send_cached_response(handler):
    url = urllib.parse.urlsplit(handler.path)
    path, directives = Path("mirror", url.path.lstrip("/")), handler.headers.get("Cache-Control", "")
    max_age = re.search(r"max-age=(\d+)", directives)
    is_fresh = cache_age_s < min(FRESHNESS_LIFETIME_S, int(max_age[1]) if max_age else FRESHNESS_LIFETIME_S)
    if (
        url not in cached_files
        or not is_fresh
        or "no-cache" in directives + handler.headers.get("Pragma", "")
    ):
        cached_files[url] = path.read_bytes() if path.is_file() else None
    data, requested_range = cached_files[url], parse_range(handler)
    if data is None:
        handler.send_body(404)
    elif requested_range:
        start, end = requested_range
        handler.send_body(206, data[start:end], {"Content-Range": f"bytes {start}-{end - 1}/{len(data)}"})
    else:
        handler.send_body(200, data, {"Age": cache_age_s})
    return True


studio = MirroredFile()
studio.require_command("publish", studio.network.create_source(1_000_000), "/game/1.1")
studio.require_command("channel", "set", "/game/stable", "/game/1.1")
require_success(studio.run_mirror())
server, proxy = MirrorServer(), MirrorServer()
proxy.intercept_request = send_cached_response
proxy_arguments = ["--proxy", "none" if IS_CONTROL else proxy]
require_success(
    studio.run_fetch("/game/stable", [server], "first-output", *proxy_arguments, "--state-directory=first")
)
studio.require_command("channel", "set", "/game/stable", VERSION_NAME)
studio.require_command("unpublish", "/game/1.1")
require_success(studio.run_mirror())
cache_age_s = 120
fetch = studio.run_fetch("/game/stable", [server], OUTPUT, *proxy_arguments, "--state-directory=second")
report_result(
    hash_file(OUTPUT) == hash_file(studio.source),
    f"expected {VERSION_NAME}, got {fetch.result.get('name')} with {fetch.format_outcome()}",
)
