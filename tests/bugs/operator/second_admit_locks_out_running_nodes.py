#!/usr/bin/env python3
"""A server was expelled and admitted. One of its nodes is then removed and let back. The others must stay in."""
# Fixed: H1120

from fleet import main, wait

SERVER = "127.0.4.1"


def scene(f):
    f.nodes |= {name: dict(role="verifier", host=SERVER) for name in ("stays", "leaves")}
    f.nodes["leaves"]["port"] = 7410
    f.boot()
    f.stop("stays", "leaves")
    f.operator("server", "expel", SERVER)
    f.operator("server", "admit", SERVER, f.settings)
    f.change_over(f.init(), "stays", "leaves")
    assert wait(lambda: "leaves" in f.operator("status").said, 30) and f.healthy()
    f.stop("stays", "leaves")
    f.operator("node", "remove", "leaves", check=False)
    f.operator("server", "admit", SERVER, f.settings)
    assert wait(lambda: f.status().get("problems") == ["nodes that are down: stays"], 30), f.status()
    f.start("stays")
    return not f.healthy(), f.log("stays")[-300:]


main(scene)
