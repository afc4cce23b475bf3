"""Detects this fault: an update or rollback by name keeps the other version's archives, although a chain of
`--base` connects the two, if a version in between has two bases and the other one gives the smaller delta.

"update": 1.1 has the bases 1.0 and 1.0.1, and is unpublished; the player goes from 1.0.1 to 1.2.
"rollback": 2 has the bases 1 and 2-beta, which has none; the player goes from 3 to 1.
The last version renames its archives.

Expected: the output has only the files of the fetched version. With CONTROL=1, each version has one base.
"""

from harness import report_result, require_success
from operations import IS_CONTROL, read_tree
from tree_network import NAME_PREFIX, Executable, TreeNetwork, generate_bytes


def make_game(program_seed, directory, **added_files):
    return {"game": Executable(generate_bytes(program_seed)),
            **{f"{directory}/{index}.pak": generate_bytes(f"archive{index}") for index in range(5)},
            **{f"{name}.pak": generate_bytes(seed) for name, seed in added_files.items()}}


def make_base_arguments(label):
    return [] if IS_CONTROL else ["--base", f"{NAME_PREFIX}/{label}"]


def list_stale_paths(output, labels, expected_files):
    for label in labels:
        require_success(trees.fetch_tree(label, output))
    return sorted(set(read_tree(output)) - set(expected_files))


trees = TreeNetwork()
trees.publish_tree("update/1.0", make_game(1, "data"))
trees.publish_tree("update/1.0.1", make_game(1, "data", fix=10), "update/1.0")
trees.publish_tree("update/1.1", make_game(1, "data", map=11), None,
                   [*make_base_arguments("update/1.0"), "--base", f"{NAME_PREFIX}/update/1.0.1"])
trees.publish_tree("update/1.2", make_game(1, "content"), "update/1.1")
trees.run_publisher_command("unpublish", [f"{NAME_PREFIX}/update/1.1"])
trees.publish_tree("rollback/1", make_game(1, "data"))
trees.publish_tree("rollback/2-beta", make_game(2, "data", map=11))
trees.publish_tree("rollback/2", make_game(3, "data", map=11), "rollback/1",
                   make_base_arguments("rollback/2-beta"))
trees.publish_tree("rollback/3", make_game(4, "content", map=11), "rollback/2")
stale_paths = {
    "update": list_stale_paths("update", ["update/1.0.1", "update/1.2"], make_game(1, "content")),
    "rollback": list_stale_paths("rollback", ["rollback/3", "rollback/1"], make_game(1, "data")),
}
report_result(not any(stale_paths.values()), f"expected no stale file after exit 0, got {stale_paths}")
