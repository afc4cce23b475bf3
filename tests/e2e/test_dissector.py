"""The Wireshark dissector, on a capture of a whole network's traffic."""
import itertools

import pytest
from harness import wait_until

FIELD_NAMES = ["type", "role", "channel", "content_id", "generation", "stripe", "frame", "tag", "malformed"]


@pytest.mark.parametrize("max_gso_segments", [1, 64])
def test_tshark_decodes_every_datagram(network, max_gso_segments):
    namespace = network.create_namespace()
    namespace.run_ip_commands(f"link set dev lo gso_max_segs {max_gso_segments}")
    capture = network.start_capture(namespace, "lo")
    network.start_origins(namespace=namespace)
    router = network.start_router(listen="127.0.0.1:6363", namespace=namespace)
    content = network.publish_content(600_000, namespace=namespace)
    report = network.fetch_content(content, [f"{router.address},source=127.0.0.7"], namespace=namespace)
    wait_until(lambda: capture.read_fields("frame", display_filter="rankcast.close && ip.src == 127.0.0.7"),
               "the client's last packet in the capture")

    rows = capture.read_fields(*(f"rankcast.{name}" for name in FIELD_NAMES))
    assert all(packet_types for packet_types, *_ in rows)
    values = {name: set(itertools.chain(*column)) for name, column in zip(FIELD_NAMES, zip(*rows))}
    assert values["malformed"] == set()
    assert values["type"] >= {"1", "2", "3", "6", "128"}
    assert values["role"] == {"0", "1", "2", "3"}
    assert values["channel"] == {"0", "1", "2", "8"}
    assert values["frame"] >= {"0", "1", "3"}
    assert values["content_id"] == {report["content_id"]}
    assert values["generation"] == {"0", "1", "2", "3"}
    assert values["stripe"] == set("0123456")
    assert {len(tag) // 2 for tag in values["tag"]} == {4, 16}

    rows = capture.read_fields("rankcast.sequence_number", display_filter="ip.dst == 127.0.0.7")
    sequence_numbers = sorted(int(number) for [numbers] in rows for number in numbers)
    assert sequence_numbers[:report["slices_received"]] == list(range(report["slices_received"]))


def test_tshark_decodes_redirects_and_address_challenges(network):
    namespace = network.create_namespace()
    capture = network.start_capture(namespace, "lo")
    network.start_origins(namespace=namespace)
    content = network.publish_content(1000, namespace=namespace)
    for port, prefix in [(6363, "192.0.2.0/24"), (6364, "127.0.0.0/8")]:
        network.start_router("--public-address", f"127.0.0.2:{port}", "--client-prefix", prefix,
                             listen=f"0.0.0.0:{port}", namespace=namespace)

    def has_captured(condition):
        path = f"127.0.0.2:6363,cache={network.make_path('routers')}"
        network.fetch_content(content, [path], namespace=namespace)
        return capture.read_fields("frame", display_filter=f"rankcast.{condition}")

    for condition in ["refusal_reason == 4 && rankcast.referral", "accepts_redirect == 1", "type == 9"]:
        wait_until(lambda: has_captured(condition), condition)
    assert capture.read_fields("frame", display_filter="rankcast.malformed") == []
