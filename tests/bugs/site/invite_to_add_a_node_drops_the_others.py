"""V501. "Invite a server again to add a node ... Then restart its nodes." (install.md, Joining with a token)

A joined server carries an inline chain. The operator invites it again with `--nodes ids-s1=witness:7210`, joins, and
restarts it. Each command exits 0. The fault stands if the chain's packets no longer arrive. It is mended if the other
nodes stay, or if `invite` or `join` refuses.

With `--listed`, the server is in the settings, with names as in deploying.md. It gets a plain `server invite HOST`, as
install.md advises for a server that was off for over a week.

Control: the invitation lists every node that the server has.
"""

# Fixed: V501

import sys
import time

from harness import CONTROL, JOINER, Stream, inline_chain, main, wait_for

LISTED = "--listed" in sys.argv
ROLES = "tagger", "witness", "exit", "verifier"


def scene(site):
    if LISTED:
        site.add_edge(JOINER, "-s1")
    site.boot()
    if not LISTED:
        site.join("s1", JOINER)
        site.start(JOINER)
    wait_for(lambda: site.is_up(*(f"{role}-s1" for role in ROLES)), 30, "the server")
    site.apply(inline_chain(suffix="-s1"), "--wait")

    nodes = [f"{role}-s1={role}" for role in ROLES] if CONTROL else []
    nodes += [] if LISTED else ["ids-s1=witness:7210"]
    words = [JOINER] if LISTED else ["s1", "--host", JOINER]
    invited = site.operator("server", "invite", *words, *(["--nodes", ",".join(nodes)] if nodes else []), check=False)
    if invited.returncode != 0:
        return False, f"`invite` refused: {invited.said}"
    joined = site.join_with(invited.stdout, JOINER, check=False)
    if joined.returncode != 0:
        return False, f"`join` refused: {joined.said}"
    site.restart(JOINER)
    time.sleep(7)

    stream = Stream(tagger=JOINER)
    time.sleep(5)
    stream.stop()
    problems = site.status().get("problems", [])
    return stream.arrived < stream.sent / 2, f"{stream.arrived} of {stream.sent} packets arrived; status: {problems}"


main(scene)
