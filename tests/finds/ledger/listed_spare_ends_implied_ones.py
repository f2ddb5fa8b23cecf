"""N2844. Once a spare is added to the settings, new bundles leave out the ledger machines' spares, and say nothing.

Promise (docs/runbooks.md): replace the machines, "and touch no other ledger node until `status` is healthy."

Trigger: the machine that was added earlier has a verifier. With --control it has a gateway."""

# Open: N2844
from harness import CONTROL, LEDGERS, main, shutil, time


def scene(f):
    def start_machines(bundles, *nodes):
        f.install(bundles, *nodes)
        f.start(*nodes)
        for node in nodes:
            if (spare := f"{node}-spare") in (f.folder(node) / "chainwitness.toml").read_text():
                f.nodes[spare] = f.nodes[node]
                f.start(spare)
                del f.nodes[spare]

    del f.nodes["spare"]
    start_machines(f.init(), *f.nodes)
    assert f.healthy()
    f.nodes["extra"] = dict(role="gateway" if CONTROL else "verifier", host="127.0.4.1")
    start_machines(f.init(), "extra")
    assert f.healthy()

    lost = LEDGERS[2]
    f.stop(lost, f"{lost}-spare", kill=True)
    shutil.rmtree(f.folder(lost))
    time.sleep(4)
    start_machines(f.init(), lost)
    return not f.healthy(20), f"expected no problem; came {f.status().get('problems')}"


main(scene)
