"""N2046. Promise 10: a stolen edge server gives no power over the cluster. install.md: only the set-up folder and the
ledger nodes hold the authority's key.

Trigger: `init --bundles` writes twice into one folder, as the runbooks do with `new-bundles`. In between, a ledger
machine's host has gone to an edge server. --control: the second folder is new."""

# Open: N2046
from harness import CONTROL, ledger, main


def scene(f):
    f.init()
    f.nodes |= ledger(4)
    f.write_settings()
    f.run("init", f.settings, "--bundles", "new-bundles")
    host = f.nodes.pop("ledger-4")["host"]
    f.nodes |= {f"{role}-2": dict(role=role, host=host) for role in ("tagger", "exit", "verifier")}
    f.write_settings()
    folder = f.root / ("other-bundles" if CONTROL else "new-bundles")
    done = f.attempt("init", f.settings, "--bundles", folder)
    if done.returncode != 0:
        assert folder.name in done.said, done.told
        return False, f"init refused: {done.told}"
    key = (f.setup / "ca.key").read_bytes()
    found = [file.name for file in (folder / host).rglob("*") if file.is_file() and file.read_bytes() == key]
    return found, f"expected no copy of ca.key in the edge server's bundle; found {found}"


main(scene)
