"""H614. operations.md: "A chain's key goes to no other edge server." threat-model.md: "an edge server never sees
another's key". Promise 10.

Trigger: a verifier is moved to another edge server as install.md says ("change its `host` in the settings, and
start it from a new bundle"), while its old process still runs. It is then given the new key of a chain that has no
tap there, and the chain keeps that key. --control: the verifier is drained first."""

# Open: H614
# Shows: by timing
import json
import time

from harness import CONTROL, EDGE2, Receiver, Sender, main, wait


def scene(f):
    f.nodes |= {f"{role}-2": dict(role=role, host=EDGE2) for role in ("tagger", "exit")}
    f.boot()
    Receiver(), Sender()
    assert wait(lambda: f.node("verifier").get("chains") == 1, 45)
    time.sleep(10)
    if CONTROL:
        f.run("node", "drain", "verifier")
    f.processes["left behind"] = f.processes.pop("verifier")
    f.nodes["verifier"]["host"] = EDGE2
    f.install(f.init(), "verifier")
    f.start("verifier")

    def listed():
        return json.loads(f.http("/v1/operator/chains")[1])["chains"][0]

    held = wait(
        lambda: "\nchainwitness_chains 1" in f.monitor("verifier", "/metrics")[1] and listed()["version"], 8, 0.005
    )
    assert wait(lambda: f.node("verifier")["record"]["spec"]["host"] == EDGE2, 10)
    time.sleep(15)
    return (
        held and held == listed()["version"],
        (
            "expected the other edge server never to hold the chain under its lasting key; it held version"
            f" {held or 'none'}, and 15 s later the chain is at version {listed()['version']}, on"
            f" {listed()['verifier']}"
        ),
    )


main(scene)
