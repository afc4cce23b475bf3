"""With libcurl 7.81 or 8.23, the end of a fetch waits for the DNS lookup of its mirror, far beyond
--deadline.

CURLOPT_QUICK_EXIT exists only from 7.87, and no longer prevents the wait in 8.23. RANKCAST_LIBCURL_7_81
names the directory with either, such as that of conda-forge's `libcurl=7.81`.

Promise: docs/fetching.md, "`--deadline` limits the total time". The manual states no version of libcurl.
Trigger: the name server drops AAAA queries, and nothing listens at the mirror's address.
Expected: an exit within 5 s for a deadline of 2 s. CONTROL=1 uses the system's libcurl.
It runs only with RANKCAST_MANUAL_CASES=1, because it measures real time with a narrow margin.
"""

from harness import report_result
from platform_support import (
    IS_CONTROL,
    MIRROR_HOST,
    OUTPUT,
    VERSION_NAME,
    DnsServer,
    MirroredFile,
    get_libcurl_environment,
)

studio = MirroredFile()
DnsServer("127.0.0.1", drops_aaaa_queries=True)
fetch = studio.network.fetch_name(
    VERSION_NAME,
    [f"https://{MIRROR_HOST}"],
    OUTPUT,
    ["--deadline", "2"],
    environment={} if IS_CONTROL else get_libcurl_environment("RANKCAST_LIBCURL_7_81"),
)
report_result(
    fetch.exit_code == 3 and fetch.elapsed_s < 5, f"expected exit 3 after 2 s, got {fetch.format_outcome()}"
)
