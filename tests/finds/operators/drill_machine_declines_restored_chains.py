"""N2680. In a cluster that was once restored, taps that move to a drill's machine decline chains that never changed.

Promise (docs/reference/install.md): "To move a tap or a verifier, change its `host` in the settings, and start it from
a new bundle."

Trigger: the machine keeps the drill's data folder. With --control that is emptied."""

# Open: N2680
# Shows: by timing
import os
import shutil

from harness import CONTROL, Sender, kernel_chain, main, make_wire, wait

EDGE_NODES = ["tagger", "exit", "verifier"]


def scene(f):
    make_wire("a")
    f.chains = kernel_chain()
    f.boot()
    f.run("backup", "monday.cwb")
    f.stop(*f.nodes)
    f.run("restore", "monday.cwb", "--settings", f.settings, "--bundles", "restored")
    f.install(f.root / "restored")
    f.start(*f.nodes)
    assert f.healthy()
    f.run("backup", "tuesday.cwb")
    f.stop(*EDGE_NODES)  # All these machines share their interfaces.

    real = f.nodes
    f.nodes = drill = {name: keys | dict(host=keys["host"].replace("127.0.", "127.1.")) for name, keys in real.items()}
    f.write_settings()
    f.run("restore", "tuesday.cwb", "--settings", f.settings, "--data-dir", "drill", "--bundles", "drilled", "--force")
    f.install(f.root / "drilled")
    for name in drill:
        f.spawn("drill-" + name, "run", name, "--data-dir", f.folder(name), "--parent", os.getpid())
    assert wait(lambda: f.attempt("status", "--check", "--data-dir", "drill").returncode == 0, 40)
    f.stop(*("drill-" + name for name in drill))

    f.nodes = real | {name: drill[name] for name in EDGE_NODES}
    if CONTROL:
        shutil.rmtree(f.folder("tagger"))
    f.install(f.init(), "tagger")
    f.start(*EDGE_NODES)
    Sender("a")
    goes_on = wait(lambda: any(verdict["packets"] for verdict in f.verdicts()), 30)
    return not goes_on, f"expected verdicts; they came: {goes_on}, and status has {f.status().get('problems')}"


main(scene)
