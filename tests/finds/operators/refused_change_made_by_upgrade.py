"""H1119. A change that the old ledger refused is made after all when its nodes come back upgraded from a kill.

Promise (docs/operations.md): a command "exits 2 with the cause on an error. A change that is saved but not yet in
full effect exits 1". The brief's promise 5: a saved verdict is "never lost or changed, short of a retention time
that the operator sets".

Trigger: the first ledger machine and its gateway are upgraded from 207f277 ($CHAINWITNESS_OLD). A short retention
time is refused with "the command is unknown", and the operator leaves it at that. The other two ledger nodes are
killed at once, and start as the new release. With --control they are stopped in order. """

# Open: H1119
# Needs: CHAINWITNESS_OLD
# Shows: by timing
import json
import time

from harness import CONTROL, NEW, Sender, main, wait


def scene(f):
    f.nodes["gateway"]["host"] = host = "127.0.1.1"
    f.boot_old()
    Sender().stop(after=4)
    f.program = NEW
    f.upgrade("ledger-1", "gateway")
    wait(lambda: f.attempt("status").returncode == 0, 15)
    time.sleep(3)
    done = f.attempt("retention", "2s", "--yes")
    if done.returncode != 2 or "may or may not" in done.said:
        return False, f"expected no refusal, or one that stands; it gave {done.told}"
    for node in "ledger-2", "ledger-3":
        f.stop(node, kill=not CONTROL)
        f.start(node)
    f.upgrade("spare", "verifier", "tagger", "exit")
    assert f.healthy()
    time.sleep(22)
    kept = json.loads(f.run("retention", "--json").stdout)["retention"]
    packets = sum(v["packets"] for v in f.verdicts(host=host))
    return (
        kept != "forever" or not packets,
        (
            f"expected the refused time to have no effect after {done.told}; verdicts are kept {kept}, "
            f"and those of {packets} packets are left"
        ),
    )


main(scene)
