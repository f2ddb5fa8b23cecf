"""A replica moves after a backup. The backup is then restored on every ledger machine but one, which keeps its newer
store: a member that stayed, or with --left the one that the replica left, or with --joined the one that it went to.
Every group must get a leader. With --left a group may first wait (N784), so the script takes the manual's way out: it
restores that machine too, or with --write-off writes it off for a moment. With --no-way-out it does neither.
With --control no replica moves.
"""

# Fixed: N188
# Fixed: N188 --joined
# Fixed: N780 --left
# Fixed: N780 --left --write-off
# Open: N784 --left --no-way-out

import sys
import time

from fleet import CONTROL, ledger, main, wait


def scene(f):
    def members(number):
        (group,) = (group for group in f.status()["groups"] if group.get("id", 0) == number)
        return {replica["node"] for replica in group["replicas"]}

    f.nodes |= ledger(6) | ledger(7)
    ledgers = [node for node in f.nodes if node.startswith("ledger")]
    f.boot()
    f.traffic()
    assert wait(f.verdicts, 30)
    f.operator("backup", "monday.cwb")
    before = members(1)
    if not CONTROL:
        f.operator("node", "drain", min(before))
        assert f.healthy()
    after = members(1)
    kept = max(before - after if "--left" in sys.argv else after - before if "--joined" in sys.argv else before & after)
    if "--no-way-out" in sys.argv and kept not in after:  # Until it is erased, its own copy could win.
        assert wait(lambda: 'replica_term{group="1"}' not in f.get("/metrics", f.nodes[kept]["host"], 7501)[1], 10)
    f.stop(*ledgers)
    for node in ledgers:
        if node != kept:
            f.on(node, "restore", "monday.cwb")
    f.start(*ledgers)
    if "--no-way-out" in sys.argv:
        led = wait(lambda: all(group.get("leader") for group in f.status().get("groups", [{}])), 20)
        return not led, f"{kept} kept its store; every group has a leader: {led}"
    if "--left" in sys.argv:
        time.sleep(5)
        f.stop(kept)
        if "--write-off" in sys.argv:
            for node in set(ledgers) - {kept}:
                f.on(node, "write-off", f"{f.nodes[kept]['host']}:7500")
            if not wait(lambda: all(group.get("leader") for group in f.status().get("groups", [{}])), 30):
                return True, f"a group has no leader, though {kept} is written off"
        else:
            f.on(kept, "restore", "monday.cwb")
        f.start(kept)
    healthy = f.healthy(40)
    status = f.status()
    return not healthy, (
        f"group 1 gained {sorted(after - before)}, and {kept} kept its store; "
        f"status: {status['health'][:90]} {status.get('problems')}"
    )


main(scene)
