"""H1112. A restore from a store and a backup erases the store's verdicts at once, by a retention time that was
withdrawn.

Promise (docs/backup.md): "Each group goes on from its newest copy, with all that was saved when that was made." Its
steps are to restart the ledger machines first, the others in "as long as you like", and last to "Repeat every later
change to tenants, chains and the retention time."

Trigger: the retention time was lengthened to `forever` after Monday's backup. Then all disks are lost but one, of a
node that has the verdict group and not group 0. With --control it was lengthened before the backup. """

# Open: H1112
# Shows: by timing
import shutil
import time

from harness import CONTROL, LEDGERS, chain, main, need, say, tampering


def scene(f):
    f.head += "replicas = 3\n"
    f.nodes["ledger-6"] = dict(role="ledger", host="127.0.1.6")
    ledgers, f.chains = [*LEDGERS, "ledger-6"], chain(function=True)
    f.boot()
    f.harm = tampering(modify=0.01)
    f.traffic()
    f.operator("retention", "20s", "--yes")  # It stands for 30 days.
    time.sleep(27)
    steps = [("backup", "monday.cwb"), ("retention", "forever")]
    for step in reversed(steps) if CONTROL else steps:
        f.operator(*step)
    time.sleep(40)
    shown = f.verdicts()
    assert shown[0]["sequence"] == 0

    def members(group):
        return {replica["node"] for replica in f.group(group)["replicas"]}

    survivor = min(members(1) - members(0))
    time.sleep(1)
    f.stop(*ledgers)
    shutil.copytree(f.store(survivor), f.root / "db-store")
    for node in ledgers:
        shutil.rmtree(f.folder(node))

    done = f.restore("db-store", "monday.cwb")
    say(done.said)
    f.install(done.bundles, *ledgers)
    f.start(*ledgers)
    time.sleep(7)
    others = [node for node in f.nodes if node not in ledgers]
    f.stop(*others)
    f.install(done.bundles, *others)
    f.start(*others)
    need(lambda: f.operator("retention", "forever", check=False).returncode == 0, 20, "step 5")
    kept = {v["sequence"]: v for v in f.verdicts()}
    gone = [v for v in shown if kept.get(v["sequence"]) != v]
    return (
        gone,
        (
            f"expected all {len(shown)} verdicts of the store; {len(gone)} were erased,"
            f" {sum(v['verdict'] == 'tampered' for v in gone)} of them tampered, before a gateway could take `retention"
            " forever`"
        ),
    )


main(scene)
