"""H609. Promise 5: a shown verdict is never lost or changed, and "A replica with an old or empty disk catches up
before it votes or answers." install.md: "To replace a machine, or a lost disk, make its bundle again in the same
way. Its ledger node starts empty, and catches up".

Trigger: in a young cluster, the machine of `ledger-1` is replaced by one on which the package's default cluster was
once tried. A fourth ledger node then takes over from the third, and leaders are paused until `ledger-1` has led.
--control: its data folder is emptied first."""

# Open: H609
# Shows: by timing
import json
import shutil
import signal
import time

from harness import CONTROL, Receiver, Sender, ledger, main, wait


def scene(f):
    f.nodes["spare"]["host"] = "127.0.1.2"
    machine = f.root / "replacement"
    f.try_out(machine, 3)
    if CONTROL:
        shutil.rmtree(machine), machine.mkdir()
    f.boot()
    Receiver(), Sender()
    for number in range(20):
        f.run("tenant", "add", f"t{number}")
    time.sleep(12)
    shown = f.verdicts()
    f.stop("ledger-1", kill=True)
    shutil.rmtree(f.folder("ledger-1"))
    machine.rename(f.folder("ledger-1"))
    f.nodes |= ledger(4)
    f.install(f.init(), "ledger-1", "ledger-4")
    f.start("ledger-1")
    time.sleep(3)
    if f.dead():
        return (
            CONTROL,
            f"expected the node to catch up or refuse to start; it refused: {f.log('ledger-1').splitlines()[-1]}",
        )
    assert f.healthy()
    f.start("ledger-4")
    assert wait(lambda: f.node("ledger-4").get("up"), 10)
    f.attempt("node", "drain", "ledger-3", "--wait", "15s")
    for _ in range(16):
        leader = wait(lambda: f.status().get("groups", [{}, {}])[1].get("leader"), 10)
        if leader == "ledger-1" or not leader:
            break
        f.signal(leader, signal.SIGSTOP), time.sleep(2), f.signal(leader, signal.SIGCONT), time.sleep(2)

    def read():
        return f.http("/v1/chains/web/verdicts?limit=10000", token=f.token("acme"))

    same = wait(lambda: json.loads(read()[1]).get("verdicts", [])[: len(shown)] == shown, 15)
    healthy, status = f.healthy(10), f.status()
    assert leader == "ledger-1" or not same or not healthy, "ledger-1 never led"
    return (
        not same or not healthy,
        (
            f"expected the {len(shown)} verdicts that were shown, and health; came"
            f" {'those' if same else str(read())[:120]}; status: {status['health'][:150]} {status.get('problems', '')}"
        ),
    )


main(scene)
