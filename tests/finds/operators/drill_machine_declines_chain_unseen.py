"""N2649. Taps that move to a machine which was used in a restore drill decline a chain for good, and nothing says so.

Promise (docs/reference/install.md): "To move a tap or a verifier, change its `host` in the settings, and start it from
a new bundle." docs/reference/backup.md: `status` names the chains that differ from what a tap has.

Trigger: the machine keeps the drill's data folder. With --control that is emptied."""

# Open: N2649
# Shows: by timing
import os
import shutil

from harness import CONTROL, Sender, kernel_chain, main, make_wire, wait

EDGE_NODES = ["tagger", "exit", "verifier"]


def scene(f):
    make_wire("a")
    f.tenants, f.chains = ["acme", "bolt"], kernel_chain()
    f.boot()
    Sender("a")
    f.run("backup", "monday.cwb")
    f.stop(*EDGE_NODES)  # All these machines share their interfaces.

    real = f.nodes
    f.nodes = drill = {name: keys | dict(host=keys["host"].replace("127.0.", "127.1.")) for name, keys in real.items()}
    f.write_settings()
    f.run("restore", "monday.cwb", "--settings", f.settings, "--data-dir", "drill", "--bundles", "drilled", "--force")
    f.install(f.root / "drilled")
    for name in drill:
        f.spawn("drill-" + name, "run", name, "--data-dir", f.folder(name), "--parent", os.getpid())
    assert wait(lambda: f.attempt("status", "--check", "--data-dir", "drill").returncode == 0, 40)
    f.stop(*("drill-" + name for name in drill))

    f.nodes = real
    f.start(*EDGE_NODES)
    assert f.healthy()
    f.run("chain", "remove", "web")
    assert wait(lambda: f.apply(kernel_chain(tenant="bolt", name="mail", vni=101), check=False).returncode == 0, 40, 1)
    f.stop(*EDGE_NODES)
    f.nodes |= {name: drill[name] for name in EDGE_NODES}
    if CONTROL:
        shutil.rmtree(f.folder("tagger"))
    f.install(f.init(), "tagger")
    f.start(*EDGE_NODES)
    goes_on = wait(lambda: any(v["packets"] and v["settings_version"] > 1 for v in f.verdicts("mail")), 30)
    problems = f.status().get("problems")
    return not goes_on and "bolt/mail" not in str(problems), (
        f"expected verdicts, or the chain's name in status; verdicts came: {goes_on}, and status has {problems}"
    )


main(scene)
