"""N2053. backup.md: a backup holds "every verdict and setting that was saved before the command began". chains.md: once
a chain is removed, "An inline tagger stops its traffic".

Trigger: an inline chain is removed while its taps are down. A backup is taken, and restored before they return.
--control: the taps are up for the removal."""

# Open: N2053
# Shows: by timing
import time

from harness import CONTROL, Receiver, Sender, main, wait


def scene(f):
    f.boot()
    sink = Receiver()
    time.sleep(1)
    if not CONTROL:
        f.stop("tagger", "exit")
    assert f.attempt("chain", "remove", "web").returncode == (0 if CONTROL else 1)
    f.run("backup", "monday.cwb")
    f.stop()
    f.run("restore", "monday.cwb", "--settings", f.settings, "--bundles", "restored")
    f.install(f.root / "restored")
    f.start()
    assert wait(lambda: f.node("exit").get("up") and f.node("tagger").get("up"), 40)
    time.sleep(12)
    sent = Sender().stop(after=1)
    time.sleep(0.5)
    return sink.count, (
        f"expected the removed chain to carry nothing; {sink.count} of {sent} packets arrived, and status says "
        f"{f.status().get('problems')}"
    )


main(scene)
