#!/usr/bin/env python3
"""Every founder is replaced, a backup is taken, and one more ledger node then takes over a replica. `restore` must
work on its machine too, or its newer store would win. With --control the founders stay.
"""
# Fixed: N507

from fleet import CONTROL, ledger, main, wait


def scene(f):
    def add(number):
        name = f"ledger-{number}"
        f.nodes |= ledger(number)
        f.install(f.init(), name)
        f.start(name)
        assert wait(lambda: name in str(f.status()), 20) and f.healthy()

    def replace(old, new):
        add(new)
        f.operator("node", "drain", f"ledger-{old}", "--wait", "50s")
        f.stop(f"ledger-{old}")

    f.head = "groups = 1\nreplicas = 3\n"
    del f.nodes["ledger-4"], f.nodes["ledger-5"]
    f.boot()
    for old in () if CONTROL else (1, 2, 3):
        replace(old, old + 3)
        f.operator("node", "remove", f"ledger-{old}")
        del f.nodes[f"ledger-{old}"]
    f.head += f'control = ["127.0.1.{2 if CONTROL else 5}:7500"]\n'
    f.operator("backup", "monday.cwb")
    leaving = 1 if CONTROL else 4
    replace(leaving, 7)
    f.operator("chain", "remove", "web")
    f.stop(*(node for node in f.processes if node.startswith("ledger")))
    ledgers = [node for node in f.nodes if node.startswith("ledger")]
    for node in ledgers:
        done = f.on(node, "restore", "monday.cwb", check=False)
        if done.returncode != 0:
            return True, f"{node}: {done.said}"
    f.start(*ledgers)
    assert f.healthy(40), f.status()
    assert '"removed":false' in f.get("/v1/chains")[1].replace(" ", "")
    return False, "every machine was restored, and the chain is back"


main(scene)
