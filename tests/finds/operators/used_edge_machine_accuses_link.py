"""H604. Promise 4: "lost state and ChainWitness's own overload or losses never read as tampering". install.md,
Separate machines, step 3: "sudo cp -r HOST/. /var/lib/chainwitness".

Trigger: the edge machine once ran the package's default cluster (the manual's first step), and its nodes have the
names of the manual's examples, `tagger-1`, `exit-1` and `verifier-1`. Nothing is done to any packet. --control: its
data folder is emptied first."""

# Open: H604
# Shows: by timing
import shutil

from harness import CONTROL, Receiver, Sender, chain, main, wait


def scene(f):
    for role in "tagger", "exit", "verifier":
        f.nodes[f"{role}-1"] = f.nodes.pop(role)
    f.chains = chain(tagger="tagger-1", exit="exit-1")
    f.try_out(f.folder("tagger-1"), 3)
    if CONTROL:
        shutil.rmtree(f.folder("tagger-1"))
    f.install(f.init())
    f.start()
    f.healthy(20)
    if f.dead():
        return CONTROL, f"expected the taps to work or refuse to start; these refused: {f.dead()}"
    egress = Receiver()
    sent = Sender().stop(after=4)
    accused = wait(lambda: sum(x["packets"] for v in f.verdicts() for x in v["findings"]), 15)
    up = [f.node(name).get("up", False) for name in ("tagger-1", "exit-1")]
    return (
        accused or (all(up) and egress.count < sent),
        (
            f"expected every packet delivered and no finding; {egress.count} of {sent} arrived, and {accused} were told"
            f" as tampering. `status` has the taps up: {up}; the tagger's /healthz: {f.monitor('tagger-1')}"
        ),
    )


main(scene)
