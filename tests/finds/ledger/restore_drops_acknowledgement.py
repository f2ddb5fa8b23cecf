"""N2363. A restore takes a snapshot that was started once over a later backup, and drops an acknowledgement unsaid.

Promise (docs/reference/backup.md): "Each group goes on from the copy that holds all the verdicts and changes that the
others do".

Trigger: as in H501, but the group saved only an acknowledgement between the snapshot and the backup. With --control
the snapshots are never started."""

# Open: H501
# Open: N2363
# Shows: by timing
import shutil
import time

from harness import CONTROL, LEDGERS, chain, main, need, say, tampering, wait


def scene(f):
    f.chains = chain(function=True)
    f.boot()
    f.harm = tampering(modify=0.1)
    f.traffic()
    need(lambda: f.incidents("?type=tampering"), 30, "an incident")
    f.vnis = []

    def is_quiet():
        before = f.verdicts()
        time.sleep(8)
        return f.verdicts() == before

    need(is_quiet, 40, "the last verdict")
    f.pause(*LEDGERS)
    for node in LEDGERS:
        shutil.copytree(f.state(node), f.root / "sunday" / node)
    f.resume(*LEDGERS)

    def has_note():
        return "ticket 4711" in str(f.incidents(token=f.token("acme")))

    path = f"/v1/incidents/{f.incidents('?type=tampering')[0]['id']}/acknowledgement"
    f.must(path, "PUT", {"note": "ticket 4711"}, token=f.token("acme"))
    need(has_note, 5, "the note")
    f.operator("backup", "monday.cwb")
    term = int(f.group(1)["term"])
    f.stop(*LEDGERS, kill=True)
    for node in LEDGERS:
        shutil.rmtree(f.state(node))
        shutil.copytree(f.root / "sunday" / node, f.state(node))
    for _ in range(0 if CONTROL else 4):
        f.start(*LEDGERS)
        later = wait(lambda: int(f.group(1).get("term", 0)) > term, 10)
        time.sleep(2)
        f.stop(*LEDGERS)
        if later:
            break
    shutil.copytree(f.store("ledger-1"), f.root / "db1-store")
    done = f.restore("db1-store", "monday.cwb", check=False)
    if done.returncode != 0:
        assert "conflict" in done.said, done.said
        return False, "restore names a conflict"
    say([line for line in done.stdout.splitlines() if "it took" in line])
    f.change_over(done.bundles)
    kept = has_note()
    return not kept, f"expected the backup's acknowledgement; restore exited 0, and it is {'there' if kept else 'gone'}"


main(scene)
