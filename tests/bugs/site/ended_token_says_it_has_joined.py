"""V507. A token from before a restore, or of an expelled server, "is refused with the cause" (install.md; src/setup).

A server joins. The cluster is then restored, or with `--expel` the server is expelled. `join` is run again on that
server with the token file that it still has. The fault stands if that exits 0 and says that the server has joined,
though the cluster refuses its certificate.

Control: the same token is used in an empty folder. It is refused with the cause.
"""

# Open: V507

import sys
import time

from harness import CONTROL, JOINER, main, wait_for


def scene(site):
    site.boot()
    site.join("s1", JOINER)
    site.start(JOINER)
    wait_for(lambda: site.is_up("tagger-s1"), 30, "the server")
    if "--expel" in sys.argv:
        site.operator("server", "expel", "s1")
    else:
        site.operator("backup", "backup.cwb")
        site.restore("backup.cwb")
    again = site.join_with(site.token, "127.0.5.2" if CONTROL else JOINER, check=False)
    site.restart(JOINER)
    time.sleep(7)
    is_in = site.is_up("tagger-s1")
    return again.returncode == 0 and not is_in, (
        f"`join` exited {again.returncode} ({again.said[:70]}); the server is {'in' if is_in else 'out'}, "
        f"and status is {site.status()['health']}"
    )


main(scene)
