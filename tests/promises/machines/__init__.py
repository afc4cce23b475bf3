"""The history check with one machine per node. docs/guarantees.md has the commands."""
