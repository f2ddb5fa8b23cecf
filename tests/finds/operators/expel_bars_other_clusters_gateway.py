"""H1121. `server expel --gateway URL` bars that server's name in the current folder's cluster, which is another one.

Promise (docs/install.md, "Reaching a cluster"): "With `--gateway`, a data folder is used only if you name one".

Trigger: where production was set up, the operator expels a test cluster's server `gw1` by --gateway. Production has
a server of that name too. With --control the command is run in another folder.
"""

# Open: H1121
# Shows: by timing
import os

from harness import CONTROL, FRONT, Fleet, main


def scene(f):
    f.nodes["gateway"]["server"] = "gw1"
    f.boot()
    test = Fleet(f.root / "test")
    test.root.mkdir()
    test.chains, test.head = "", "groups = 1\nreplicas = 3\n"
    test.nodes = {f"ledger-{n}": dict(role="ledger", host=f"127.0.5.{n}") for n in (1, 2, 3)}
    test.nodes |= {f"gateway-{n}": dict(role="gateway", host=f"127.0.6.{n}", server=f"gw{n}") for n in (1, 2)}
    try:
        test.boot()
        token = {"CHAINWITNESS_TOKEN": (test.setup / "operator.token").read_text().strip()}
        done = f.attempt(
            "server",
            "expel",
            "gw1",
            "--gateway",
            "http://127.0.6.2:7602",
            env=os.environ | token,
            cwd=test.root if CONTROL else f.root,
        )
        assert done.returncode in (0, 1), done.told
    finally:
        test.stop(kill=True)
    f.run("backup", "monday.cwb")
    f.stop()
    done = f.run("restore", "monday.cwb", "--settings", f.settings, "--bundles", "new")
    out = not (f.root / "new" / FRONT).exists()
    return (
        out,
        (
            "expected production's restore to give its own gw1 a bundle; it gave"
            f" {'none, and calls it expelled' if out else 'one'}"
        ),
    )


main(scene)
