"""An edge server's taps are removed, and its verifier stays. After a restore that verifier is given another server's
chain, once the chain's own verifier and the spare are down.

With `--control` there is no restore.
"""

# Fixed: N3240

import time

from fleet import CONTROL, main, wait


def scene(f):
    f.nodes |= {f"old-{role}": dict(role=role, host="127.0.2.2") for role in ("tagger", "exit", "verifier")}
    f.nodes["spare"] = dict(role="verifier", host="127.0.4.1")
    f.boot()
    f.traffic()
    for tap in "old-tagger", "old-exit":
        f.operator("node", "drain", tap)
        f.operator("node", "remove", tap)
        f.stop(tap)
        del f.nodes[tap]
    if not CONTROL:
        f.operator("backup", "all.cwb")
        f.restore("all.cwb")
        assert f.healthy()
    f.stop("verifier", "spare", kill=True)
    time.sleep(1)
    moved = wait(lambda: "old-verifier" in f.operator("chain", "list").said, 15)
    return moved, f.operator("chain", "list").said


main(scene)
