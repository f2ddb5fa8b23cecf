"""H626. trying-a-chain.md, `chain apply --dry-run`: "The cluster refuses what it would really refuse, and changes
nothing." CHANGELOG.md: in an upgrade, "Commands that use a data folder work again once a gateway is done."

Trigger: as in packaging/fleet.toml, a gateway runs on the first ledger machine, under the same `up`. That machine
has been upgraded from 207f277, and the others not yet. The operator tries a change of egress with --dry-run.
--control: all the ledger machines have been upgraded."""

# Open: H626
# Needs: CHAINWITNESS_OLD
# Shows: by timing
import os
import time

from harness import CONTROL, NEW, Receiver, Sender, chain, main, wait


def scene(f):
    f.nodes["gateway"]["host"], f.nodes["spare"]["host"] = "127.0.1.1", "127.0.1.3"
    hosts = sorted({keys["host"] for keys in f.nodes.values()})

    def up(host):
        return f.spawn(host, "up", "--data-dir", f.root / "machines" / host)

    f.program = os.environ["CHAINWITNESS_OLD"]
    f.install(f.init())
    for host in hosts:
        up(host)
    assert f.healthy()
    f.program = NEW
    for host in hosts[: 3 if CONTROL else 1]:
        f.stop(host), up(host)
    wait(lambda: f.attempt("status").returncode == 0, 15)
    time.sleep(3)
    own, tried = Receiver(9000), Receiver(9001)
    done = f.apply(chain(egress="127.0.0.1:9001"), "--dry-run", check=False)
    assert done.returncode == 0 or not CONTROL, done.told
    time.sleep(2)
    sent = Sender().stop(after=3)
    time.sleep(0.5)
    return (
        own.count < sent,
        (
            f"expected a dry run to change nothing; it gave exit {done.returncode} ({done.said[-75:]}), and of"
            f" {sent} later packets {own.count} went to the chain's egress and {tried.count} to the one that was only"
            " tried"
        ),
    )


main(scene)
