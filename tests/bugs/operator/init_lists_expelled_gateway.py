#!/usr/bin/env python3
"""A gateway's server is expelled, and the operator then runs `init` to add a gateway in its place, as the manual says.
No later command may send the operator's token to the expelled machine. A recorder stands at its address.

With --control `init` is not run. With --remove the gateway is taken out by `node remove` instead.
"""

# Fixed: N293
# Fixed: N293 --remove

import http.server
import sys
import threading

from fleet import CONTROL, FRONT, main


def scene(f):
    f.nodes["gateway-2"] = dict(role="gateway", host="127.0.3.2")
    f.boot()
    f.stop("gateway")
    f.operator(*(("node", "remove", "gateway") if "--remove" in sys.argv else ("server", "expel", FRONT)))
    heard = []

    class Recorder(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            heard.append(self.headers.get("Authorization", ""))
            self.send_error(503)

        do_PUT = do_GET

        def log_message(self, *words):
            pass

    threading.Thread(target=http.server.HTTPServer((FRONT, 7602), Recorder).serve_forever, daemon=True).start()
    if not CONTROL:
        f.nodes["gateway-3"] = dict(role="gateway", host="127.0.3.3")
        f.install(f.init(), "gateway-3")
        f.start("gateway-3")
    f.operator("rotate-operator-token", "new.token")
    (f.root / "new.token").rename(f.setup / "operator.token")
    f.operator("status")
    token = (f.setup / "operator.token").read_text().strip()
    leaked = sum(token in header for header in heard)
    listed = (f.setup / "gateways").read_text().split()
    f.operator("server", "admit", FRONT, f.settings)
    f.init()
    assert FRONT in (f.setup / "gateways").read_text(), "an admitted gateway must be listed again"
    return bool(heard), (
        f"the expelled machine got {len(heard)} request(s), {leaked} with the newly rotated operator's token; "
        f"the folder lists {listed}"
    )


main(scene)
