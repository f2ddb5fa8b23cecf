"""V509. "A chain's key goes to no other edge server ... A verifier does not become a spare by losing its server's taps"
(operations.md). This is N3240 again, for a server that joined with a token.

Server s1 joins with taps and a verifier, and its taps are then removed. After a backup and a restore it joins again
"with the same nodes", which is now the verifier alone. Another server's verifier then dies. The fault stands if that
server's chain, and so its key, is given to s1.

Control: the same, with no restore.
"""

# Fixed: V509

import os
import signal
import time

from harness import CONTROL, EDGE, JOINER, inline_chain, main, wait, wait_for


def scene(site):
    site.add_edge()
    site.tail += inline_chain()
    site.boot()
    for number in 1, 2, 3:  # So that no true spare is preferred.
        site.operator("node", "remove", f"ledger-{number}-spare", check=False)
    site.join("s1", JOINER, "--nodes", "tagger,verifier")
    site.start(JOINER)
    wait_for(lambda: site.is_up("tagger-s1", "verifier-s1"), 30, "the server")
    site.operator("node", "remove", "tagger-s1", check=False)
    site.operator("backup", "backup.cwb")
    if not CONTROL:
        site.restore("backup.cwb")
    site.join("s1", JOINER, "--nodes", "verifier")
    site.restart(JOINER)
    wait_for(lambda: site.is_up("verifier-s1", "verifier") and site.chains()["web"].get("verifier") == "verifier", 40,
             "both")
    time.sleep(3)

    os.kill(site.children(EDGE)["verifier"], signal.SIGSTOP)
    wait(lambda: site.chains()["web"].get("verifier") == "verifier-s1", 15)
    holder = site.chains()["web"].get("verifier")
    return holder == "verifier-s1", f"the chain of server {EDGE} is with '{holder}'"


main(scene)
