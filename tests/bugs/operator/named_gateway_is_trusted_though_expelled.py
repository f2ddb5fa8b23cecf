#!/usr/bin/env python3
"""A gateway's server is expelled, and a command in the set-up folder names it by --gateway. It must get no token."""
# Fixed: N886
# Fixed: N2684 --reader

import socket
import sys

from fleet import main, thread

STOLEN = "127.0.3.2"


def scene(f):
    f.nodes["second"] = dict(role="gateway", host=STOLEN)
    f.boot()
    f.stop("second")
    f.operator("server", "expel", STOLEN)
    heard = []
    token = f.setup / ("tenants/acme.token" if "--reader" in sys.argv else "operator.token")
    with socket.create_server((STOLEN, 7602)) as server:
        thread(lambda: heard.append(server.accept()[0].recv(4096).decode()))
        words = ["chains"] if "--reader" in sys.argv else ["tenant", "list"]
        f.operator(*words, "--token-file", token, "--gateway", f"http://{STOLEN}:7602", check=False)
    return token.read_text().strip() in "".join(heard)


main(scene)
