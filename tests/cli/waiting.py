"""Waits for what a check expects."""

import os
import time
from typing import Any, Callable

PATIENCE_S = int(os.environ.get("PATIENCE_S", 90))


def wait_for(what: str, look: Callable[[], Any]) -> Any:
    deadline = time.monotonic() + PATIENCE_S
    while time.monotonic() < deadline:
        if found := look():
            return found
        time.sleep(0.1)
    raise AssertionError(f"never saw {what}")
