"""N2040. backup.md: the taps of a chain that was added after the backup "go on forwarding it", and of one that was
removed: "Remove it again".

Trigger: after the backup, an inline chain is removed and its tenant's next chain gets the same VNI. After the restore
the operator does what `status` says. --control: the next chain has another VNI."""

# Open: N2040
# Shows: by timing
import time

from harness import CONTROL, Receiver, Sender, chain, main, wait


def restore(f):
    f.stop()
    f.run("restore", "monday.cwb", "--settings", f.settings, "--bundles", "restored")
    f.install(f.root / "restored")
    f.start()
    assert wait(lambda: "apply or remove each" in str(f.status().get("problems")), 40), f.status()


def scene(f):
    vni = 101 if CONTROL else 100

    def add_shop():
        return f.apply(chain(name="shop", vni=vni), "--wait", check=False).returncode == 0

    f.boot()
    f.run("backup", "monday.cwb")
    f.run("chain", "remove", "web")
    assert wait(add_shop, 30, 0.5)
    restore(f)
    sink, sender = Receiver(), Sender(vni=vni)
    assert wait(lambda: sink.count > 300, 10)
    add_shop()
    f.attempt("chain", "remove", "web")
    time.sleep(1)
    health = f.status()["health"]
    assert wait(add_shop, 30, 0.5)
    sent = sender.stop(after=2)
    time.sleep(0.5)
    lost = sent - sink.count
    return lost > 100, f"expected all {sent} packets of shop; {lost} were lost, and status said {health}"


main(scene)
