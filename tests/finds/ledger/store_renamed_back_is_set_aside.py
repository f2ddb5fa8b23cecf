"""N2361. A store that is renamed back after a wrong bundle is set aside again, under the other cluster's name.

Promise (docs/reference/install.md): "Given another cluster's bundle, a node renames its store and caches to
`*.of-CLUSTER`, and starts without them. Rename them back if that was a mistake."

Trigger: the operator stops the nodes, gives them the right bundles, renames the files back and starts them. With
--control the operator also removes `state/NODE/owner`, of which the manual says nothing."""

# Open: N2361
# Shows: by timing
import shutil

from harness import CONTROL, LEDGERS, main, need


def scene(f):
    f.boot()
    f.traffic()
    need(lambda: len(f.verdicts()) >= 3, 30, "verdicts")
    shown = f.verdicts()

    other = f.root / "other.toml"
    other.write_text(f.settings.read_text().replace('"setup"', '"other"'))
    f.run("init", other, "--bundles", "others")
    f.stop(*LEDGERS)
    f.install(f.root / "others", *LEDGERS)
    f.start(*LEDGERS)
    need(lambda: not any((f.state(node) / "seed").exists() for node in LEDGERS), 20, "the wrong start")
    f.stop(*LEDGERS)

    f.install(f.init(), *LEDGERS)
    for node in LEDGERS:
        shutil.rmtree(f.store(node))
        for kept in list(f.state(node).glob("*.of-*")):
            kept.rename(kept.with_suffix(""))
        assert f.store(node).exists()
        if CONTROL:
            (f.state(node) / "owner").unlink()
    f.start(*LEDGERS)
    if f.healthy(25):
        return f.verdicts()[: len(shown)] != shown, f"the cluster is healthy; compared {len(shown)} verdicts"
    aside = [kept.name for node in LEDGERS for kept in f.state(node).glob("store.of-*")]
    assert aside, f.status()
    return True, f"expected the cluster back; its own stores are now {aside}, and status {f.status()['health']}"


main(scene)
