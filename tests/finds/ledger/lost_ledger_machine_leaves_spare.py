"""N2842. The runbook for a lost ledger machine ends in exit 1, and in a cluster that stays degraded.

Promise (docs/runbooks.md): "Add a new ledger node, and then `node remove` the lost one."

Trigger: the settings list no spare, as in docs/deploying.md. With --control they list one."""

# Open: N2842
from harness import CONTROL, LEDGERS, main, need


def scene(f):
    def start_ledger_machines(bundles, *ledgers):
        f.install(bundles, *ledgers)
        f.start(*ledgers)
        for ledger in () if CONTROL else ledgers:
            f.nodes[f"{ledger}-spare"] = f.nodes[ledger]
            f.start(f"{ledger}-spare")
            del f.nodes[f"{ledger}-spare"]

    def remove():
        done = f.operator("node", "remove", "ledger-5", check=False)
        return done.returncode != 2 and done

    if not CONTROL:
        del f.nodes["spare"]
    bundles, others = f.init(), [node for node in f.nodes if node not in LEDGERS]
    start_ledger_machines(bundles, *LEDGERS)
    f.install(bundles, *others)
    f.start(*others)
    assert f.healthy()

    f.stop(*LEDGERS, "ledger-5-spare", kill=True)
    f.start(*LEDGERS[:4])
    for ledger in LEDGERS[:4]:
        f.on(ledger, "write-off", "127.0.1.5:7500")
    f.nodes["ledger-6"] = dict(role="ledger", host="127.0.1.6")
    start_ledger_machines(f.init(), "ledger-6")
    done = need(remove, 70, "the replicas to move")
    shows = not f.healthy(15) or done.returncode
    return shows, f"expected exit 0 and health; came {done.returncode}, {done.said!r}, {f.status().get('problems')}"


main(scene)
