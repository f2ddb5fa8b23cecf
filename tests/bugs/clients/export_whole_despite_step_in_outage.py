"""The tagger's clock is two hours slow only while the verifier is down, and a packet is altered then.

So the clock skipped the period in which that happened. Its export has no verdicts, and yet is VALID with no INCOMPLETE
and no `clock_stepped`. Control: the verifier is up. Needs libfaketime.
"""
# Fixed: N942

import time

from clocks import restart_on_clock, set_clock
from harness import CONTROL, MODIFY, get, main, packet, read_all, send, stamp, wait_for

VERDICTS = "/v1/chains/web/verdicts?verdict=tampered"


def body(cluster):
    restart_on_clock(cluster, ["tagger-1"], 0)
    token = cluster.add_tenant("a")
    cluster.add_chain("a", "web", 100)
    time.sleep(6)
    if not CONTROL:
        cluster.kill("verifier-1")
    set_clock(cluster, -7200)
    time.sleep(2)
    since = stamp(time.time())
    send(lambda n: packet(100, n, act=MODIFY * (n == 600)), 300, 5)
    until = stamp(time.time())
    time.sleep(2)
    set_clock(cluster, 0)
    time.sleep(2)
    if not CONTROL:
        cluster.start("verifier-1")
    wait_for(lambda: not get(token, VERDICTS)["freshness"]["behind"], 30, "a current answer")
    time.sleep(7)
    assert len(read_all(token, VERDICTS)) == 1
    file, signer = cluster.path("export"), cluster.path("signer")
    assert cluster.cli(token, "export", "web", "--since", since, "--until", until, "--out", file)[0] == 0
    with open(signer, "w") as out:
        out.write(cluster.cli(token, "signer")[1])
    code, said, _ = cluster.cli(token, "check-export", file, "--signer", signer)
    assert code == (3 if "INCOMPLETE" in said else 0), said
    return "INCOMPLETE" not in said and '"tampered"' not in open(file).read(), repr(said)


main(body)
