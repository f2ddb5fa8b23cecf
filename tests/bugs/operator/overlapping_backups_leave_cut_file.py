#!/usr/bin/env python3
"""A backup is slow, so the operator runs the same command again, and ends that one once the first has succeeded.
The file that the first reported must be whole. With --control there is no second command.
"""
# Fixed: N884

import http.server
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

    slow_proxy(f, has_asked)
    done = f.backup_through_proxy(path, before_request)
    for process in second:
        process.kill()
    f.stop(*LEDGERS)
    restored = f.operator("restore", path, "--settings", f.settings, check=False)
    return restored.returncode != 0, f"backup: {done.said[:110]}; restore: {restored.said[:90]}"


def slow_proxy(f, has_asked):
    """The second command's way to the gateway, on which each piece takes 5 s."""

    class Proxy(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            if "/backup/" in self.path:
                has_asked.set()
                time.sleep(5)
            code, body = f.get(self.path)
            self.send_response(code)
            self.send_header("Content-Length", str(len(body.encode())))
            self.end_headers()
            self.wfile.write(body.encode())

        def log_message(self, *words):
            pass

    threading.Thread(target=http.server.HTTPServer(("127.0.0.1", 7998), Proxy).serve_forever, daemon=True).start()


main(scene)
