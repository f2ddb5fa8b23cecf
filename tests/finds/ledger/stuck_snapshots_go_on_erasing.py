"""N2647. Ledgers that know that they have gone back in time go on erasing, by a retention time that was withdrawn.

Promise (docs/reference/backup.md): such a cluster "answers no tenant, takes no change and saves no more verdicts",
until you restore from the stores. "A retention time may have been lengthened since", so it "erases nothing until you
set it again".

Trigger: the snapshots run, STUCK, before the restore. --control does not start them. Seconds stand for days."""

# Open: N2647
# Shows: by timing
import shutil
import time

from harness import CONTROL, LEDGERS, chain, main, need, tampering


def scene(f):
    f.chains = chain(function=True)
    f.boot()
    f.operator("retention", "15s", "--yes")
    f.harm = tampering(modify=0.1)
    f.traffic()
    shown = need(f.verdicts, 30, "verdicts")
    f.stop(*LEDGERS, kill=True)
    for node in LEDGERS:
        shutil.copytree(f.state(node), f.root / "snapshots" / node)
    f.start(*LEDGERS)
    need(lambda: f.operator("retention", "forever", check=False).returncode == 0, 30, "the longer time")
    time.sleep(3)
    assert f.verdicts()[: len(shown)] == shown
    f.stop(*LEDGERS, kill=True)
    for node in LEDGERS:
        shutil.rmtree(f.state(node))
        shutil.copytree(f.root / "snapshots" / node, f.state(node))
    if not CONTROL:
        f.start(*LEDGERS)
        need(lambda: "gone back in time" in str(f.status().get("problems")), 30, "STUCK")
    time.sleep(48)
    f.stop(kill=True)
    f.change_over(f.restore(*map(f.store, LEDGERS)).bundles)
    left = f.verdicts()
    gone = sum(verdict not in left for verdict in shown)
    return gone, f"expected every verdict to be kept for good; {gone} of the first {len(shown)} were erased"


main(scene)
