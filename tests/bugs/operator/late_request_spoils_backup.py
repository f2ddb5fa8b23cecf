#!/usr/bin/env python3
"""The link to the first gateway stalls with a backup's first request on it. The command goes on through the second.
The link then delivers that request. The backup that the command reports as good must restore.
With --control the request is lost instead.
"""
# Fixed: N885

import http.server
import threading
import time

from fleet import CONTROL, FRONT, LEDGERS, main

OTHER = "127.0.3.2"


def proxy(f, port, gateway, passes):
    class Proxy(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            if not passes(self.path):
                return
            code, body = f.get(self.path, gateway)
            try:
                self.send_response(code)
                self.send_header("Content-Length", str(len(body.encode())))
                self.end_headers()
                self.wfile.write(body.encode())
            except OSError:
                pass

        def log_message(self, *words):
            pass

    server = http.server.ThreadingHTTPServer(("127.0.0.1", port), Proxy)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return ["--gateway", f"http://127.0.0.1:{port}"]


def scene(f):
    f.nodes["other"] = dict(role="gateway", host=OTHER)
    f.boot()
    tenants = f.root / "tenants.toml"  # So that group 0 takes more than one piece.
    tenants.write_text("".join(f'[[tenant]]\nname = "{number:060}"\n' for number in range(8000)))
    f.operator("chain", "apply", tenants)
    healed = threading.Event()

    def stalled(path):
        return "/backup/" not in path or (healed.wait(60) and not CONTROL)

    def slow(path):
        if "/backup/0/" in path and path.endswith("/1") and not healed.is_set():
            time.sleep(2.5)
            healed.set()
            time.sleep(0.5)
        return True

    path = f.root / "backup.cwb"
    done = f.operator("backup", path, *proxy(f, 7998, FRONT, stalled), *proxy(f, 7999, OTHER, slow), check=False)
    assert healed.is_set(), done.said
    if done.returncode != 0:
        return False, f"the backup failed, and said so: {done.said}"
    f.stop(*LEDGERS)
    restored = f.operator("restore", path, "--settings", f.settings, check=False)
    return restored.returncode != 0, f"backup: {done.said[:110]}; restore: {restored.said[:90]}"


main(scene)
