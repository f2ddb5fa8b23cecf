"""N2682. A chain that no verifier has ever taken up raises no `stalled` incident.

Promise (docs/reference/api.md): `stalled` is told if "The chain stayed behind for 30 s."

Trigger: the chain is added after the verifiers have died. With --control it is added before."""

# Open: N2682
# Open: U10
# Shows: by timing
from harness import CONTROL, chain, main, need, wait


def scene(f):
    def stalled():
        return {incident["chain"] for incident in f.incidents("?type=stalled")}

    def add():
        (f.root / "mail.toml").write_text(chain("mail", 101))
        f.operator("chain", "apply", "mail.toml")

    f.boot()
    f.traffic((100, 101))
    need(f.verdicts, 30, "verdicts")
    if CONTROL:
        add()
        need(lambda: f.verdicts("mail"), 30, "the new chain's verdicts")
    f.stop("verifier", "spare", kill=True)
    if not CONTROL:
        add()
    need(lambda: "web" in stalled(), 60, "the first chain's incident")
    wait(lambda: "mail" in stalled(), 25)
    return "mail" not in stalled(), f"expected `stalled` for web and mail; it came for {sorted(stalled())}"


main(scene)
