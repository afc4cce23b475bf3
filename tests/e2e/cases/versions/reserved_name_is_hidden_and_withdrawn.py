"""Detects this fault: `publish` accepts a name with the component `.rankcast`, which the system then
treats as its own.

Expected: the publish exits 2, or the name is listed and stays fetchable. With CONTROL=1, the component is
`.cache`.
"""

from harness import create_network, report_result, require_success
from origin_support import IS_CONTROL, list_data_files

network = create_network()
origins = network.start_origins(3)
name = f"/game/{'.cache' if IS_CONTROL else '.rankcast'}/{'ab' * 32}"
require_success(network.publish_file(network.create_source(1000), "/other/notes", origins))
publish = network.publish_file(network.create_source(1_000_000), name, origins)
if publish.exit_code == 2:
    report_result(True, "the publish refuses the name with exit 2")
require_success(publish)
require_success(network.fetch_name(name, origins))
listing = require_success(network.run_command("list", origins))
is_listed = name in [publication["name"] for publication in listing.result["publications"]]
unpublish = require_success(network.unpublish_name("/other/notes", origins))
fetch = network.fetch_name(name, origins)
report_result(
    is_listed and fetch.sha256 == publish.sha256,
    (
        f"expected a listed name and fetch exit 0; got is_listed={is_listed} and, after `unpublish"
        f" /other/notes` ({unpublish.format_outcome()}), fetch exit {fetch.exit_code} and"
        f" {sum(len(list_data_files(origin)) for origin in origins)} copies"
    ),
)
