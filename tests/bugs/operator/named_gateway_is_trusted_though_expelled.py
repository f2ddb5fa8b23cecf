#!/usr/bin/env python3
"""A gateway's server is expelled, and a command in the set-up folder names it by --gateway. It must get no token."""
# Fixed: N886

import socket

from fleet import main, thread

STOLEN = "127.0.3.2"


def scene(f):
    f.nodes["second"] = dict(role="gateway", host=STOLEN)
    f.boot()
    f.stop("second")
    f.operator("server", "expel", STOLEN)
    heard = []
    with socket.create_server((STOLEN, 7602)) as server:
        thread(lambda: heard.append(server.accept()[0].recv(4096).decode()))
        f.operator("tenant", "list", "--gateway", f"http://{STOLEN}:7602", check=False)
    return (f.setup / "operator.token").read_text().strip() in "".join(heard)


main(scene)
