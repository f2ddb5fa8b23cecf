"""H501. `restore STORE BACKUP` takes an older store over a newer backup, if the store was started once since.

Promise (docs/backup.md, "Copies of the files"): "Each group goes on from its newest copy, with all that was saved
when that was made."

Trigger: the ledgers' disks are put back from Sunday's snapshots and started. The cluster says STUCK, as the manual
tells. The operator then runs the manual's own command, `restore db1-store db2-store monday.cwb`. With --control the
same snapshots and backup are restored without having been started. """

# Open: H501
# Shows: by timing
import shutil
import time

from harness import CONTROL, LEDGERS, main, need, say, wait


def scene(f):
    f.boot()
    f.traffic()
    need(lambda: len(f.verdicts()) >= 3, 20, "Sunday's verdicts")
    f.pause(*LEDGERS)  # A disk snapshot is of one moment.
    for node in LEDGERS:
        shutil.copytree(f.state(node), f.root / "sunday" / node)
    f.resume(*LEDGERS)

    time.sleep(8)
    f.operator("tenant", "add", "monday-tenant")
    shown = f.verdicts()
    f.operator("backup", "monday.cwb")
    term = max(int(group["term"]) for group in f.status()["groups"])
    say(f"Monday's backup has {len(shown)} verdicts, at term {term}")

    f.stop(*LEDGERS, kill=True)
    for node in LEDGERS:
        shutil.rmtree(f.state(node))
        shutil.copytree(f.root / "sunday" / node, f.state(node))
    # One start is enough, unless a busy machine held elections between Sunday and Monday.
    for _ in range(0 if CONTROL else 4):
        f.start(*LEDGERS)
        wait(lambda: any(node.get("ahead") for node in f.status().get("nodes", [])), 15)
        time.sleep(2)
        status = f.status()
        say("on the snapshots:", status["health"], status.get("problems", [""])[0])
        f.stop(*LEDGERS)
        if all(int(group["term"]) > term for group in status.get("groups", [])):
            break

    for node in LEDGERS[:2]:
        shutil.copytree(f.store(node), f.root / f"{node}-store")
    done = f.restore("ledger-1-store", "ledger-2-store", "monday.cwb")
    say(done.said[:130])
    f.change_over(done.bundles)
    need(lambda: any(v.get("reason") == "verdicts_lost" for v in f.verdicts()), 30, "the record of the restore")
    kept = {v["sequence"]: v for v in f.verdicts()}
    gone = [v for v in shown if kept.get(v["sequence"]) != v]
    has_tenant = "monday-tenant" in f.operator("tenant", "list").stdout
    return (
        gone or not has_tenant,
        (
            f"expected all {len(shown)} verdicts and the new tenant of the newest copy, Monday's backup; "
            f"{len(gone)} verdicts are gone, and the tenant is {'there' if has_tenant else 'gone'}"
        ),
    )


main(scene)
