"""N2043. backup.md: "a restore needs those two, and nothing else", the backup and the settings.

Trigger: a ledger server is expelled, a backup is taken, and the rebuilt server is admitted, all in the set-up folder.
Then the ledger disks are lost. --control: the backup is taken after the admission."""

# Open: N2043
# Shows: by timing
import shutil

from harness import CONTROL, main, wait


def scene(f):
    f.boot()
    server = f.nodes["ledger-3"]["host"]
    assert f.attempt("server", "expel", server).returncode in (0, 1)
    f.stop("ledger-3")
    shutil.rmtree(f.folder("ledger-3"))
    steps = [("backup", "monday.cwb"), ("server", "admit", server, f.settings)]
    for step in reversed(steps) if CONTROL else steps:
        assert wait(lambda: f.attempt(*step).returncode == 0, 20)
    f.install(f.init(), "ledger-3")
    f.start("ledger-3")
    assert f.healthy()
    f.stop()
    words = ["restore", "monday.cwb", "--settings", f.settings, "--bundles", "restored"]
    done = f.attempt(*words)
    if done.returncode != 0:
        done = f.attempt(*words, "--force")
    explained = "ledger-3" in done.said or server in done.said
    return done.returncode and not explained, f"expected a restore, or the server and a way out; came {done.told}"


main(scene)
