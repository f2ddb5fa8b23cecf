"""N2042. chains.md: `chain apply --dry-run` "prints the difference", and `chain apply` "is repeatable".

Trigger: a chain's egress moves after the backup. After the restore, the operator applies what `chain list --toml`
prints, since the dry run shows no difference. --control: the egress moves before the backup."""

# Open: N2042
# Shows: by timing
import time

from harness import CONTROL, Receiver, Sender, chain, main, wait

UNCHANGED = "chains: 0 added, 0 changed, 1 unchanged (a dry run: nothing was done)"


def scene(f):
    f.boot()
    old, new = Receiver(9000), Receiver(9001)
    steps = [lambda: f.run("backup", "monday.cwb"), lambda: f.apply(chain(egress="127.0.0.1:9001"))]
    for step in reversed(steps) if CONTROL else steps:
        step()
    time.sleep(2)
    f.stop()
    f.run("restore", "monday.cwb", "--settings", f.settings, "--bundles", "restored")
    f.install(f.root / "restored")
    f.start()
    assert wait(lambda: f.node("exit").get("up") and f.node("tagger").get("up"), 40)
    Sender().stop(after=2)
    assert new.count and not old.count
    listed = f.run("chain", "list", "--toml").stdout
    dry = f.apply(listed, "--dry-run", check=False)
    if dry.said != UNCHANGED:
        return False, f"the dry run said more: {dry.told}"
    done = f.apply(listed, check=False)
    time.sleep(2)
    sent = Sender().stop(after=2)
    time.sleep(0.5)
    return old.count, (
        f"expected no change after '{dry.said}'; apply gave {done.told}, and {old.count} of {sent} packets then went "
        "to the former egress"
    )


main(scene)
