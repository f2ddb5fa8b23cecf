"""N2645. `node drain` calls a verifier safe to stop when its heir has died without taking its chains.

Promise (docs/reference/operations.md): "Safe once their new verifiers have them." docs/reference/failures.md: if either
verifier fails midway, "Repeat `node drain` until it says that it is safe."

Trigger: the only spare hangs as the drain begins. With --control it has hung for 4 s."""

# Open: N2645
# Shows: by timing
import time

from harness import CONTROL, main, need


def scene(f):
    f.boot()
    f.traffic()
    need(f.verdicts, 30, "verdicts")
    for _ in range(3):
        f.pause("spare")
        time.sleep(4 if CONTROL else 0)
        f.must("/v1/operator/nodes/verifier/drain", "POST")  # The command might take too long to start.
        drain = f.operator("node", "drain", "verifier", "--wait", "8s", check=False)
        if drain.returncode == 0:
            return True, f"expected exit 1; got '{drain.said}', while status has {f.status().get('problems')}"
        f.resume("spare")
        f.operator("node", "undrain", "verifier")
        assert f.healthy()
        time.sleep(2)
    return False, drain.said


main(scene)
