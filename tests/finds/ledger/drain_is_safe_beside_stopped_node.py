"""N2643. `node drain` calls a ledger node safe to stop just after another has stopped.

Promise (docs/reference/operations.md): a ledger node with no spare is "Safe while all the other replicas are healthy".

A script restarts three ledger nodes in turn: drain, restart, undrain. Trigger: it goes on at once, while the first node
has yet to come up, as with a large store. With --control it waits 3 s."""

# Open: N2643
# Shows: by timing
import time

from harness import CONTROL, LEDGERS, main


def scene(f):
    for node in LEDGERS[3:]:
        del f.nodes[node]
    f.head += "replicas = 3\n"
    f.boot()
    end, tries = time.monotonic() + (15 if CONTROL else 55), 0
    while time.monotonic() < end:
        tries += 1
        leaders = {group["leader"] for group in f.must("/v1/operator/status")["groups"] if "leader" in group}
        second, first, _ = sorted(LEDGERS[:3], key=lambda node: node in leaders)
        f.operator("node", "drain", first)
        f.stop(first)
        time.sleep(3 if CONTROL else 0)
        # These are the commands' own requests. A slow machine could take too long to start the commands.
        f.must(f"/v1/operator/nodes/{first}/undrain", "POST")
        f.must(f"/v1/operator/nodes/{second}/drain", "POST")
        if f.must(f"/v1/operator/nodes/{second}")["nodes"][0].get("safe_to_stop"):
            f.stop(second)
            time.sleep(3)
            code = f.ask("/v1/chains/web/verdicts")[0]
            return True, f"try {tries}: with {first} down, {second} was safe to stop; a read then got {code}"
        f.start(first)
        f.operator("node", "undrain", second)
        assert f.healthy()
    return False, "no node was called safe to stop while another was down"


main(scene)
