"""H607. install.md, Certificates: a node takes a renewed certificate "into use without a restart", and a bundle may
be "copied and not yet restarted". operations.md, Overload: "Add a verifier or lower a `capacity_pps`".

Trigger: the verifiers' `capacity_pps` is lowered, and the new bundles are copied. Nothing is restarted. At their
next renewal the running verifiers must go on verifying. --control: it is raised."""

# Open: H607
# Shows: by timing
import json
import time

from harness import CONTROL, Receiver, Sender, main


def scene(f):
    f.head += 'certificate_life = "60s"\n'
    f.boot()
    Receiver(), Sender()
    for name in "verifier", "spare":
        f.nodes[name]["capacity_pps"] = 2_000_000 if CONTROL else 500_000
    f.install(f.init(), "verifier", "spare")
    time.sleep(25)
    healthy = f.healthy(10)
    age = json.loads(f.http("/v1/chains/web/verdicts?limit=1")[1])["freshness"]
    f.attempt("chain", "rotate-key", "web")
    time.sleep(8)
    later = json.loads(f.http("/v1/chains/web/verdicts?limit=1")[1])["freshness"]
    return (
        not healthy,
        (
            f"expected a healthy cluster; came {f.status().get('problems')}; the tenant reads {age}, and after a new"
            f" key {later}; the verifier's log ends: {f.log('verifier').splitlines()[-1][-150:]}"
        ),
    )


main(scene)
