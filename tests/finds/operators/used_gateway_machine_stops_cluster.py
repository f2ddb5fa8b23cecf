"""H603. install.md, Adding a node: "Copy the host's bundle over its data folder and restart `up` there, or start
just that node. It joins by itself." operations.md: the cluster is STUCK if "the ledgers have gone back in time",
which they have not.

Trigger: a running cluster gets a new gateway, `gateway-1`, on a machine where the package's default cluster was
once tried (`systemctl enable --now chainwitness`, the manual's first step). --control: that machine's data folder
is emptied first."""

# Open: H603
# Shows: by timing
import shutil
import time

from harness import CONTROL, FRONT2, Receiver, Sender, main, wait


def scene(f):
    machine = f.root / "machines" / FRONT2
    f.try_out(machine, 40)
    f.boot()
    Receiver(), Sender()
    assert wait(lambda: f.verdicts(token=f.token("acme")), 10)
    if CONTROL:
        shutil.rmtree(machine)
    f.nodes["gateway-1"] = dict(role="gateway", host=FRONT2)
    f.install(f.init(), "gateway-1")
    f.spawn("second", "up", "--data-dir", machine)
    time.sleep(10)
    f.stop("second")  # The operator takes it away again, and restarts every other node.
    f.stop()
    del f.nodes["gateway-1"]
    f.start()

    def read():
        return f.http("/v1/chains/web/verdicts?limit=1", token=f.token("acme"))

    wait(lambda: read()[0] == 200, 15)
    code, body = read()
    change = f.attempt("chain", "rotate-key", "web")
    return (
        code != 200 or change.returncode != 0,
        (
            "expected the cluster to go on serving; with the new gateway stopped and all else restarted, the tenant's"
            f" read at the first gateway gave {code} {body.strip()[:80] if code != 200 else ''}, and `chain rotate-key`"
            f" {change.told}"
        ),
    )


main(scene)
