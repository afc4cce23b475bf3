"""`unpublish` warns of only 16 of the scheduled switches that it cancels, and does not say that there are
more.

Promise: docs/releases.md ("Any later change of the channel cancels the switch, and so does an `unpublish` of
NAME. Both warn of it").
Trigger: 20 regional channels switch at the release of one version, which is then unpublished.
Expected: the warnings name every channel, or say that there are further ones.

With CONTROL=1, there are 10 channels.
"""

import re

from harness import create_network, report_result, require_success
from sizes import IS_CONTROL, measure_publish, measure_studio_command, start_origins_in_memory

CHANNELS = [f"/game/region-{index:02}" for index in range(10 if IS_CONTROL else 20)]

network = create_network()
origins = start_origins_in_memory(network, 2)
require_success(measure_publish(network, origins, network.create_source(100), "/game/1"))
require_success(measure_publish(network, origins, network.create_source(100), "/game/2", "--embargo"))
for channel in CHANNELS:
    require_success(measure_studio_command(network, origins, "channel", "set", channel, "/game/1"))
    require_success(
        measure_studio_command(network, origins, "channel", "set", channel, "/game/2", "--at-release")
    )
warnings = require_success(measure_studio_command(network, origins, "unpublish", "/game/2")).stderr
omitted_channels = [channel for channel in CHANNELS if channel not in warnings]
report_result(
    not omitted_channels or bool(re.search(r"\b(more|further|other)\b", warnings)),
    f"the warnings omit {len(omitted_channels)} of {len(CHANNELS)} cancelled switches",
)
