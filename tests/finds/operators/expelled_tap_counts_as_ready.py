"""H612. inline-taps.md: "With `--wait`, `chain add` and `chain apply` succeed once every tap has saved the chain."
operations.md: "If a tap that is new to the chain has not confirmed in 6 s, the command names it and exits 1."

Trigger: a server has been expelled, and its nodes not yet removed. A chain is added through its exit, and a running
chain in the kernel is moved to that exit. --control: the server is only stopped."""

# Open: H612
# Shows: by timing
import json

from harness import CONTROL, EDGE2, Receiver, Sender, chain, kernel_chain, main, make_wire


def scene(f):
    make_wire("a")
    f.nodes["exit-2"] = dict(role="exit", host=EDGE2)
    f.chains = kernel_chain("a")
    f.boot()
    f.stop("exit-2") if CONTROL else f.run("server", "expel", EDGE2)
    egress, _ = Receiver(), Sender("a")
    added = f.apply(chain(name="new", vni=101, exit="exit-2"), "--wait", check=False)
    moved = f.apply(kernel_chain("a", exit="exit-2"), "--wait", check=False)
    sent = Sender(vni=101).stop(after=8)
    age = json.loads(f.http("/v1/chains/web/verdicts?limit=1")[1])["freshness"]
    return (
        any(done.returncode == 0 or "exit-2" not in done.said for done in (added, moved)),
        (
            f"expected both commands to fail and name exit-2; the new chain gave {added.told}, and delivered"
            f" {egress.count} of {sent} packets; the move gave {moved.told}, and that chain then read {age}"
        ),
    )


main(scene)
