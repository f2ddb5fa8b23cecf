"""H507. After a restore, `init --bundles` makes the expelled server a bundle, with the new authority's key in it.

Promise (docs/backup.md, "Restoring"): "Bundles last a week; `init --bundles` makes fresh ones. A server that the backup
or the set-up folder knows to be expelled gets no bundle, and stays out until `server admit`."

Trigger: a ledger server is expelled, a backup is restored, and the bundles are made with `init --bundles`, as `restore`
itself advises when it is run without --bundles. With --control `restore --bundles` makes them.
"""

# Open: H507
# Shows: by timing
from harness import CONTROL, EDGE, main, need, say

STOLEN = "127.0.1.6"


def scene(f):
    f.nodes["ledger-6"] = dict(role="ledger", host=STOLEN)
    f.boot()
    f.operator("server", "expel", STOLEN)
    f.stop("ledger-6")
    need(lambda: f.operator("backup", "monday.cwb", check=False).returncode == 0, 20, "a backup")
    f.stop()
    if CONTROL:
        bundles = f.restore("monday.cwb").bundles
    else:
        say(f.run("restore", "monday.cwb", "--settings", f.settings).said[150:420])
        bundles = f.new_bundles()
        done = f.run("init", f.settings, "--bundles", bundles, check=False)
        say(done.said)
        if done.returncode != 0:
            assert "expelled" in done.said, done.said
    assert CONTROL or done.returncode != 0 or (bundles / EDGE).exists()
    key = (f.setup / "ca.key").read_bytes()
    has_key = any(file.read_bytes() == key for file in (bundles / STOLEN).rglob("*") if file.is_file())
    made = (bundles / STOLEN).exists()
    return made, (
        "expected no bundle for the expelled server; it got "
        + ("one" if made else "none")
        + (", with the new authority's private key" if has_key else "")
    )


main(scene)
