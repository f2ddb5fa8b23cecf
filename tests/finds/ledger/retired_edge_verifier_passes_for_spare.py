"""N2840. Once an edge server's taps are removed or moved, its verifier is given other servers' chains and keys.

Promise (docs/reference/operations.md): "A chain's key goes to no other edge server, so with no spare up the chain
waits for its own verifier."

Trigger: the second server's taps are drained and removed, or with --move they move to another machine. With --control
they are only drained."""

# Open: N2840
from harness import CONTROL, main, need, sys, wait


def scene(f):
    def owner():
        return f.must("/v1/operator/chains")["chains"][0].get("verifier")

    def hosts():
        return {node["record"]["spec"]["name"]: node["record"]["spec"]["host"] for node in f.status()["nodes"]}

    taps = ["tagger-2", "exit-2"]
    f.nodes |= {f"{role}-2": dict(role=role, host="127.0.2.2") for role in ("tagger", "exit", "verifier")}
    f.boot()
    f.traffic()
    need(f.verdicts, 30, "verdicts")
    for tap in taps:
        f.operator("node", "drain", tap)
    if not CONTROL and "--move" in sys.argv:
        f.stop(*taps)
        for tap in taps:
            f.nodes[tap]["host"] = "127.0.2.3"
        f.install(f.init(), *taps)
        f.start(*taps)
        need(lambda: all(hosts()[tap] == "127.0.2.3" for tap in taps), 20, "the move")
    elif not CONTROL:
        for tap in taps:
            f.operator("node", "remove", tap)
    f.stop("verifier", "spare", kill=True)
    wait(lambda: owner() == "verifier-2", 12)
    before = len(f.verdicts())
    has_key = wait(lambda: any(v["verdict"] == "clean" for v in f.verdicts()[before:]), 8)
    return has_key, f"expected web to wait; it is on {owner()}, which checks its MACs: {has_key}"


main(scene)
