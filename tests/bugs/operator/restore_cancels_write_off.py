"""A ledger server is expelled after a backup, and the backup is restored on the other four. Later those restart
together. With --control nothing is restored.
"""

# Fixed: N180

import time

from fleet import CONTROL, LEDGERS, main, wait

REST = LEDGERS[:4]


def scene(f):
    def led():
        groups = f.status().get("groups", [])
        return groups and all(group.get("leader") for group in groups)

    f.boot()
    f.operator("backup", f.root / "backup.cwb")
    f.operator("server", "expel", f.nodes["ledger-5"]["host"])
    time.sleep(2)
    f.stop(*LEDGERS)
    for name in [] if CONTROL else REST:
        f.on(name, "restore", f.root / "backup.cwb")
    f.start(*REST)
    assert wait(led, 30), f.status()
    time.sleep(4)
    f.stop(*REST, kill=True)
    f.start(*REST)
    elected = wait(led, 30)
    return not elected, f"after a joint restart {'every' if elected else 'no'} group has a leader"


main(scene)
