"""A minimal single-path client, written from docs/protocol.md and docs/content-format.md alone.

It checks that those pages are sufficient. When the protocol changes, update it from the pages, not from src/.
"""
from .fetch import Client
from .session import Session

__all__ = ["Client", "Session"]
