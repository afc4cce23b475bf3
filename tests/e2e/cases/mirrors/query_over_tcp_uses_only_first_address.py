"""Where UDP is blocked, `info`, `list` and `verify` try only the first address of a router's DNS name.

Promise (docs/cli.md, Values): a command uses an address of a DNS name that responds;
(docs/tcp-transport.md) these commands fall back to TCP.
Trigger: the name has two addresses. The first is down, and only TCP reaches the second.
Expected: `verify` exits 0, as `fetch` does. CONTROL=1 makes the second address the one that is down.
"""

import asyncio
import contextlib
import threading

from harness import report_result, require_success
from platform_support import IS_CONTROL, OUTPUT, VERSION_NAME, MirroredFile, add_host_addresses

RELAY_PORT = 6363


async def copy_stream(reader, writer):
    with contextlib.suppress(OSError), contextlib.closing(writer):
        while data := await reader.read(1 << 16):
            writer.write(data)
            await writer.drain()


async def relay_connection(reader, writer):
    router_reader, router_writer = await asyncio.open_connection("127.0.0.1", studio.router.port)
    await asyncio.gather(copy_stream(reader, router_writer), copy_stream(router_reader, writer))


studio = MirroredFile()
working_address = add_host_addresses("edge.example")[0 if IS_CONTROL else 1]
loop = asyncio.new_event_loop()
loop.run_until_complete(asyncio.start_server(relay_connection, working_address, RELAY_PORT))
threading.Thread(target=loop.run_forever, daemon=True).start()
require_success(studio.fetch_file(f"edge.example:{RELAY_PORT}", timeout_s=60))
verification = studio.run_console_command(
    "verify", OUTPUT, VERSION_NAME, f"--via=edge.example:{RELAY_PORT}", "--timeout=20")
report_result(verification.exit_code == 0, f"expected exit 0, got {verification.format_outcome()}")
