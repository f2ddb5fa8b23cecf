"""H1104. A change that has failed is made when a link mends, over the changes that were confirmed since.

Promise (docs/replication.md): "`GroupClient` retries until it has a definite answer or 5 s have passed." docs/api.md:
"After a 503, try again or use another gateway." The brief's promise 5: a saved verdict is "never lost or changed, short
of a retention time that the operator sets".

Trigger: one gateway's link to the ledgers is cut, and a short retention time and a token's rotation each get a 503.
Through the other gateway, the operator repeats the rotation, thinks better of the time and sets `forever`, and reads
that back. Then the link mends. With --control the link is not cut.
"""

# Open: H1104
# Shows: by timing
import subprocess
import threading
import time

from harness import CONTROL, FRONT2, LEDGERS, main, need, say, wait

PATH, ROTATE = "/v1/operator/retention", "/v1/operator/tenants/acme/rotate-token"


def fail_then_confirm(f):
    """Returns the confirmed token, and the verdicts that it read."""
    f.must(PATH, "PUT", {"retention": "400d"})
    if not CONTROL:
        f.cut(["gateway"], LEDGERS)
        for line in subprocess.check_output(["ss", "-tnpH", "dport", ":7500"], text=True).splitlines():
            if f"pid={f.processes['gateway'].pid}," in line:  # A closed socket has no group id.
                port = line.split()[3].split(":")[-1]
                f.nft(f"tcp sport {port} tcp dport 7500 drop", f"tcp sport 7500 tcp dport {port} drop")
    rotating = threading.Thread(target=f.ask, args=(ROTATE, "POST"))
    rotating.start()
    say("the short time:", f.ask(PATH, "PUT", {"retention": "2s"}))
    rotating.join()
    token = f.must(ROTATE, "POST", host=FRONT2)["tokens"][0]["token"]
    f.must(PATH, "PUT", {"retention": "forever"}, host=FRONT2)
    time.sleep(5)
    assert f.must(PATH, host=FRONT2)["retention"] == "forever"
    return token, f.verdicts(host=FRONT2, token=token)


def scene(f):
    f.nodes["gateway-2"] = dict(role="gateway", host=FRONT2)
    f.boot()
    f.traffic()
    need(lambda: len(f.verdicts()) >= 3, 20, "verdicts")
    for _ in range(1 if CONTROL else 4):  # It does not show at every cut.
        token, shown = fail_then_confirm(f)
        f.mend()
        if wait(lambda: f.must(PATH, host=FRONT2)["retention"] != "forever", 14):
            say("the time has changed")
            time.sleep(22)
            break
    kept = {v["sequence"] for v in f.verdicts(host=FRONT2)}
    gone, now = sum(v["sequence"] not in kept for v in shown), f.must(PATH, host=FRONT2)["retention"]
    code, _ = f.ask("/v1/chains", host=FRONT2, token=token)
    return (
        gone or now != "forever" or code != 200,
        (
            f"expected the confirmed `forever` and the confirmed token to stand; the time is {now}, "
            f"{gone} of {len(shown)} verdicts are erased, and the token gets {code}"
        ),
    )


main(scene)
