"""The machines share copies of the set-up folder, and run `up fleet.toml --host HOST`. A tagger's machine dies, and the
tagger is moved, with a new bundle. The old machine boots again after an eighth of `certificate_life` (a day, by
default). It must be refused under that name.

With --control the machines have bundles.
"""

# Fixed: N182

import collections
import shutil
import time

from fleet import CONTROL, main, wait


def scene(f):
    f.head += 'certificate_life = "60s"\n'
    f.nodes["tagger"]["host"] = "127.0.4.1"
    bundles = f.init()
    old = f.folder("tagger")
    if CONTROL:
        f.install(bundles, "tagger")
        boot_old = ["up", "--data-dir", old]
    else:
        shutil.copytree(f.setup, old)
        shutil.copy(f.settings, f.root / "old.toml")
        boot_old = ["up", f.root / "old.toml", "--host", "127.0.4.1", "--data-dir", old]
    others = [node for node in f.nodes if node != "tagger"]
    f.install(bundles, *others)
    f.start(*others)
    f.spawn("old", *boot_old)
    assert f.healthy()

    def place():
        nodes = {node["record"]["spec"]["name"]: node for node in f.status()["nodes"]}
        return nodes["tagger"]["record"]["spec"]["rpc_address"]

    f.remove_and_close()
    f.stop("old")
    f.nodes["tagger"]["host"] = "127.0.4.2"
    f.install(f.init(), "tagger")
    f.start("tagger")
    assert wait(lambda: place() == "127.0.4.2:7100", 10)
    f.add_again()
    f.tagger = ("127.0.4.2", 7100)
    f.traffic()
    time.sleep(10)
    assert f.healthy() and all(verdict["verdict"] != "tampered" for verdict in f.verdicts())
    f.spawn("old", *boot_old)
    time.sleep(12)
    found = collections.Counter()
    for verdict in f.verdicts():
        for finding in verdict.get("findings", []):
            found[f"{finding['kind']} at {finding['where']}"] += finding["packets"]
    return place() != "127.0.4.2:7100" or bool(found), (
        f"the cluster has the tagger at {place()}; status says {f.status()['health']}; "
        f"findings on honest traffic: {dict(found)}"
    )


main(scene)
