"""H601. inline-taps.md: "With `--wait`, `chain add` and `chain apply` succeed once every tap has saved the chain.
If one has not in 6 s, they name that tap and exit 1."

Trigger: the exit is cut off from the ledger nodes. `chain apply --wait` of a successor exits 1, and is run again.
The sender is switched once the command succeeds. --control: the link is mended before the second run."""

# Open: H601
# Shows: by timing
import time

from harness import CONTROL, EDGE2, Receiver, Sender, chain, main


def scene(f):
    f.nodes["exit"]["host"] = EDGE2
    f.boot()
    egress = Receiver()
    f.cut("exit")
    successor = chain(name="web-2", vni=101)
    first = f.apply(successor, "--wait", check=False)
    assert first.returncode == 1 and "exit" in first.said, first.told
    if CONTROL:
        f.mend()
        assert f.healthy()
    again = f.apply(successor, "--wait", check=False)
    if again.returncode != 0:
        return (
            CONTROL or again.returncode != 1 or "exit" not in again.said,
            f"expected exit 1 and the tap's name; came {again.told}",
        )
    sent = Sender(vni=101).stop(after=3)
    time.sleep(1)
    return (
        egress.count < sent,
        (
            f"expected exit 1, or no packet lost on the successor; the second `chain apply --wait` gave {again.told}, "
            f"and {egress.count} of {sent} packets arrived"
        ),
    )


main(scene)
