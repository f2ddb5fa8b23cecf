"""H1118. A restore from sources of two incarnations, in a new folder, exits 0 and founds a cluster that is `STUCK`.

Promise (docs/backup.md): "Run `restore` in the set-up folder, or in a new folder if that is lost", and "Each group
goes on from its newest copy, with all that was saved when that was made."

Trigger: after one restore a chain is added. Then the set-up folder is lost, and every disk but one that has only
the verdict group. It is restored with the same backup. The bug needs new chain ids below the added chain's, which
is a toss of a coin, so the script draws until it has them. With --control the folder is not lost. """

# Open: H1118
# Shows: by timing
import re

import shutil
import time

from harness import CONTROL, chain, main, need


def scene(f):
    f.head += "replicas = 3\n"
    f.nodes["ledger-6"] = dict(role="ledger", host="127.0.1.6")
    f.boot()
    f.traffic([100, 101])
    f.operator("backup", "monday.cwb")
    f.stop()
    f.change_over(f.restore("monday.cwb").bundles)
    (f.root / "more.toml").write_text(chain("mail", 101))
    f.operator("chain", "apply", "more.toml")
    need(lambda: f.verdicts("mail"), 20, "verdicts")
    shown = f.verdicts()

    def first_id():
        return int(re.search(r"first_chain: (\d+)", (f.setup / "incarnation").read_text())[1])

    def members(group):
        return {replica["node"] for replica in f.group(group)["replicas"]}

    added, survivor = first_id(), min(members(1) - members(0))
    time.sleep(1)
    f.stop()
    shutil.copytree(f.store(survivor), f.root / "db-store")
    for _ in range(200):
        if not CONTROL:
            shutil.rmtree(f.setup)
        bundles = f.restore("db-store", "monday.cwb").bundles
        if CONTROL or first_id() < added:
            break
    f.install(bundles)
    f.start()
    time.sleep(12)
    code, body = f.ask("/v1/chains/web/verdicts?limit=10000")
    return (
        code != 200 or body["verdicts"][: len(shown)] != shown,
        (
            f"expected the restored cluster to give {len(shown)} verdicts; status says {f.status()['health']}, and a"
            f" read gets {code} {body.get('error', '')[:90]}"
        ),
    )


main(scene)
