"""N2843. A dead ledger node is written off before an upgrade, as the steps say, and the new nodes wait for it for good.

Promise (CHANGELOG.md): "Bring back or write off any dead ledger node, since the new ones wait for it."

Trigger: it is written off. With --control it is brought back."""

# Open: N2843
# Needs: CHAINWITNESS_OLD
from harness import CONTROL, LEDGERS, NEW, main, need, os, time, wait


def scene(f):
    f.program = os.environ["CHAINWITNESS_OLD"]
    f.boot()
    f.traffic()
    need(f.verdicts, 30, "verdicts")
    f.stop("ledger-5", kill=True)
    time.sleep(3)
    if CONTROL:
        f.start("ledger-5")
    for ledger in () if CONTROL else LEDGERS[:4]:
        f.on(ledger, "write-off", "127.0.1.5:7500")
        need(lambda: "is written off" in f.log(ledger), 10, "the write-off")
    need(lambda: "nodes" in f.status(), 20, "the old cluster")

    f.program = NEW
    for node in sorted(f.processes, key=lambda node: (node not in LEDGERS, node != "gateway")):
        f.stop(node)
        f.start(node)
        time.sleep(1)
    f.init()
    serves = wait(lambda: "nodes" in f.status(), 40)
    return not serves, f"expected the cluster to serve; `status` says {f.status()['health']}"


main(scene)
