#!/usr/bin/env python3
"""A gateway's server is expelled under $CHAINWITNESS_OLD (0.3.0), and the cluster is upgraded. The set-up folder's
commands must send that machine no token. With --control it is expelled after the upgrade.

With --no-mark it needs no old program. The set-up folder is put back as it was, which is how 0.3.0 leaves it.
With --relay the expelled machine answers with what the other gateway says.
"""
# Fixed: N886 --no-mark
# Fixed: N886 --no-mark --relay

import http.server
import os
import sys
import threading

from fleet import CONTROL, FRONT, NEW, main, wait


def scene(f):
    no_mark = "--no-mark" in sys.argv
    f.program = NEW if no_mark else os.environ["CHAINWITNESS_OLD"]
    f.nodes["other"] = dict(role="gateway", host="127.0.3.2")
    f.boot()
    if not CONTROL:
        f.operator("server", "expel", FRONT)
        if no_mark:
            (f.setup / "barred-gateways").unlink()
    f.program = NEW
    for node in f.nodes:
        f.stop(node)
        f.start(node)
    if CONTROL:
        assert f.healthy(), f.status()
        f.operator("server", "expel", FRONT)
    f.stop("gateway")
    f.init()
    heard = []

    class Listener(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            heard.append(self.headers["Authorization"])
            code, body = f.get(self.path, "127.0.3.2", token="none") if "--relay" in sys.argv else (503, "")
            self.send_response(code)
            self.end_headers()
            self.wfile.write(body.encode())

        def log_message(self, *words):
            pass

    threading.Thread(target=http.server.HTTPServer((FRONT, 7602), Listener).serve_forever, daemon=True).start()
    assert wait(lambda: f.operator("status", check=False).returncode == 0, 30)
    assert CONTROL or heard
    told = f"Bearer {(f.setup / 'operator.token').read_text().strip()}" in heard
    return told, f"the expelled gateway's address was sent the operator's token: {told}"


main(scene)
