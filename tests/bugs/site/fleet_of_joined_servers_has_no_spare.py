"""V512. "Spare verifiers take over from one that dies. If you list none, each ledger machine gets one." (deploying.md)

The settings list three ledger machines and a gateway. The one server joins with a token, and carries a chain. Its
verifier is paused. The fault stands if no spare has the chain 10 s later.

With `--restore`, the settings list an edge server at first, so the spares run. That server is then taken out of the
settings, and a backup is restored.

Control: the settings list another edge server throughout.
"""

# Open: V512

import os
import signal
import sys
import time

from harness import CONTROL, EDGE, JOINER, inline_chain, main, wait, wait_for

RESTORE = "--restore" in sys.argv


def scene(site):
    if CONTROL or RESTORE:
        site.add_edge()
    site.boot()
    if RESTORE:
        wait_for(lambda: site.is_up("ledger-1-spare"), 30, "the spares")
        site.operator("backup", "backup.cwb")
        if not CONTROL:
            site.stop(EDGE)
            site.nodes = {name: node for name, node in site.nodes.items() if node["host"] != EDGE}
        site.restore("backup.cwb")
    site.join("s1", JOINER)
    site.start(JOINER)
    wait_for(lambda: site.is_up("tagger-s1", "exit-s1", "verifier-s1"), 30, "the server")
    site.apply(inline_chain(suffix="-s1"), "--wait")
    wait_for(lambda: site.chains()["web"].get("verifier") == "verifier-s1", 40, "the chain to be at home")
    time.sleep(2)

    os.kill(site.children(JOINER)["verifier-s1"], signal.SIGSTOP)
    has_moved = wait(lambda: site.chains()["web"].get("verifier", "").endswith("-spare"), 10)
    status = site.status()
    return not has_moved, (f"the chain is with '{site.chains()['web'].get('verifier')}'; {status['health']}: "
                           f"{status.get('risks')}")


main(scene)
