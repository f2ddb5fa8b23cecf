"""N2642. `node drain` calls a tap safe to stop while no verifier has read its log, so earlier drops get no finding.

Promise (docs/reference/operations.md): "`node drain NAME` exits 0 once the node is safe to stop".
docs/reference/chains.md: a new path costs only "Drops of the last 3 s", "however far behind" the verifier is.

The verifiers are away for a while. Meanwhile a link drops packets, and 7 s later the operator takes the exit down as
docs/runbooks.md says. Trigger: the tap is stopped once the drain has exited 0. With --control it runs on."""

# Open: N2642
# Shows: by timing
import time

from harness import CONTROL, EDGE2, Sender, drop_on_wires, kernel_chain, main, make_wire, wait


def scene(f):
    def drops():
        return sum(finding["packets"] for verdict in f.verdicts() for finding in verdict.get("findings", []))

    make_wire("a")
    f.nodes["exit-2"] = dict(role="exit", host=EDGE2)
    f.chains = kernel_chain()
    f.boot()
    Sender("a")
    assert wait(lambda: sum(verdict["packets"] for verdict in f.verdicts()) > 2000, 40)
    f.stop("verifier", "spare", kill=True)
    drop_on_wires(1)
    time.sleep(7)
    f.apply(kernel_chain(exit="exit-2"))
    drain = f.attempt("node", "drain", "exit", "--wait", "3s")
    if drain.returncode == 0 and not CONTROL:
        f.stop("exit")
    f.start("verifier", "spare")
    assert wait(lambda: f.verdicts()[-1]["settings_version"] > 1, 45)
    told = wait(drops, 5)
    return not told, f"expected the drops to be told; the drain gave {drain.told}, and {told} were"


main(scene)
