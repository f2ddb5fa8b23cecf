"""H611. operations.md: "A change that is saved but not yet in full effect exits 1, and its answer's `waiting_for`
names the nodes." inline-taps.md: an inline exit's `egress` changes in place.

Trigger: the exit is cut off from the ledger nodes, and `chain apply --wait` gives the chain another egress.
--control: no cut."""

# Open: H611
# Shows: by timing
import time

from harness import CONTROL, EDGE2, Receiver, Sender, chain, main


def scene(f):
    f.nodes["exit"]["host"] = EDGE2
    f.boot()
    old, new = Receiver(9000), Receiver(9001)
    if not CONTROL:
        f.cut("exit")
    done = f.apply(chain(egress="127.0.0.1:9001"), "--wait", check=False)
    if done.returncode != 0:
        return (
            CONTROL or done.returncode != 1 or "exit" not in done.said,
            f"expected exit 1 and the tap's name; came {done.told}",
        )
    time.sleep(2)
    sent = Sender().stop(after=4)
    time.sleep(0.5)
    return (
        old.count,
        (
            f"expected exit 1, or every packet at the new egress; came {done.told}, and of {sent} later packets "
            f"{old.count} went to the old egress and {new.count} to the new"
        ),
    )


main(scene)
