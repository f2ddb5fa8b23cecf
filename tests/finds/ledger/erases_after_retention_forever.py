"""H1102. Verdicts are erased after `retention forever` has exited 0.

Promise (docs/operations.md): "A change that is saved but not yet in full effect exits 1". The brief's promise 5: a
saved verdict is "never lost or changed, short of a retention time that the operator sets".

Trigger: the operator sets too short a time by mistake, and takes it back before anything is erased. Just then,
group 1's leader cannot reach group 0 for 3 s. With --control no link is cut. """

# Open: H1102
# Shows: by timing
import subprocess
import threading
import time

from harness import CONTROL, chain, main, need, say, tampering, wait

TICK = 5  # A group erases this often.


def scene(f):
    f.tenants, f.chains = ["acme", "probe"], chain(function=True) + chain("clock", 101, "probe")
    f.head += "replicas = 3\n"
    f.nodes["ledger-6"] = dict(role="ledger", host="127.0.1.6")
    f.boot()
    f.harm = tampering(modify=0.01)
    f.traffic([100, 101])
    # Another tenant's short time shows when the group erases.
    f.operator("retention", "1s", "--tenant", "probe", "--yes")

    def oldest():
        return f.must("/v1/chains/clock/verdicts?limit=1")["verdicts"][:1]

    # Verdicts are erased by whole windows. A time of 20 s, given briefly, closes the first and erases nothing.
    time.sleep(21)
    f.operator("retention", "20s", "--yes")
    time.sleep(TICK + 1)
    f.operator("retention", "forever")
    time.sleep(12)  # A window's age counts from 10 s after it closes.
    was = need(oldest, 10, "a verdict")
    assert wait(lambda: oldest() != was, 12, 0.02)
    tick = time.monotonic() + TICK
    controllers, leader = [replica["node"] for replica in f.group(0)["replicas"]], f.group(1)["leader"]
    assert leader not in controllers
    time.sleep(tick - 2.0 - time.monotonic())
    f.operator("retention", "2s", "--yes")
    time.sleep(0.9)
    if not CONTROL:
        f.cut([leader], controllers)
        for line in subprocess.check_output(["ss", "-tnpH"], text=True).splitlines():  # The answers too.
            if f"pid={f.processes[leader].pid}," in line and line.split()[4] in (
                f.nodes[node]["host"] + ":7500" for node in controllers
            ):
                f.nft(f"tcp sport 7500 tcp dport {line.split()[3].split(':')[-1]} drop")
        threading.Timer(3, f.mend).start()
    done = f.operator("retention", "forever", check=False)
    shown = f.verdicts()
    say(
        f"exit {done.returncode}: {done.said}; {len(shown)} verdicts from {shown[0]['sequence']},"
        f" {tick - time.monotonic():.1f} s before the tick"
    )
    if done.returncode == 1:
        return False, "expected exit 1 or no loss; the command exited 1"
    assert done.returncode == 0
    time.sleep(8)
    kept = {v["sequence"] for v in f.verdicts()}
    gone = [v for v in shown if v["sequence"] not in kept]
    return (
        gone,
        (
            f"expected all {len(shown)} verdicts that were read after `retention forever` exited 0 to stay;"
            f" {len(gone)} were erased, {sum(v['verdict'] == 'tampered' for v in gone)} of them tampered"
        ),
    )


main(scene)
