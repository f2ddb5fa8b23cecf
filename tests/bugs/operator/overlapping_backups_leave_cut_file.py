#!/usr/bin/env python3
"""A backup is slow, so the operator runs the same command again, and ends that one once the first has succeeded.
The file that the first reported must be whole. With --control there is no second command.
"""
# Fixed: N884

import subprocess
import threading
import time

from fleet import CONTROL, LEDGERS, main


def scene(f):
    f.boot()
    path, second = f.root / "backup.cwb", []
    has_asked = threading.Event()

    # The second begins while the first waits for its last group.
    def before_request(asked):
        if "/backup/2/" in asked and not CONTROL and not second:
            words = ["backup", path, "--data-dir", f.setup, "--gateway", "http://127.0.0.1:7998"]
            second.append(subprocess.Popen([f.program, *map(str, words)]))
            assert has_asked.wait(8), "the second command asked for no piece"

    # On the second command's way to the gateway, each piece takes 5 s.
    def slow_down(asked):
        if "/backup/" in asked:
            has_asked.set()
            time.sleep(5)

    f.proxy(7998, slow_down)
    done = f.backup_through_proxy(path, before_request)
    for process in second:
        process.kill()
    f.stop(*LEDGERS)
    restored = f.operator("restore", path, "--settings", f.settings, check=False)
    return restored.returncode != 0, f"backup: {done.said[:110]}; restore: {restored.said[:90]}"


main(scene)
