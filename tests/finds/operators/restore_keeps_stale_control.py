"""N2048. backup.md: "The settings' ledger nodes may have any names and addresses". settings.md says to set `control`
once all the first members have been replaced.

Trigger: the settings have `control`, and a restore moves the ledger nodes to new machines. --control: no such key."""

# Open: N2048
# Shows: by timing
from harness import CONTROL, main


def scene(f):
    if not CONTROL:
        f.head += 'control = ["127.0.1.1:7500", "127.0.1.2:7500", "127.0.1.3:7500"]\n'
    f.boot()
    f.run("backup", "monday.cwb")
    f.stop()
    for keys in f.nodes.values():
        keys["host"] = keys["host"].replace("127.0.1.", "127.0.1.1")
    f.write_settings()
    done = f.attempt("restore", "monday.cwb", "--settings", f.settings, "--bundles", "restored")
    if done.returncode != 0:
        assert "control" in done.said, done.told
        return False, f"restore refused: {done.told}"
    f.install(f.root / "restored")
    f.start()
    return not f.healthy(30), f"restore exited 0; status then says: {f.status()['health']}"


main(scene)
