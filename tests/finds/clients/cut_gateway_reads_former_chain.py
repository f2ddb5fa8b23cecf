"""A gateway that is cut off from group 0 answers for a name with its former chain, as current, and signs that as whole.

Promise (api.md): "a name alone means the newest chain that has had it", and "Every gateway gives the same answers";
(the brief, promise 6): stale data is never shown as current.
Trigger: a chain is removed. One gateway loses group 0, and the name is used again. Control: no cut.
"""

# Open: N2028
# Shows: by timing

import time

from harness import API, CONTROL, ask, harm, main, stamp, wait_for


def body(cluster):
    token, path = cluster.add_tenant("a"), cluster.path("export")
    cluster.add_chain("a", "web", 1000, "--wait")
    time.sleep(2)
    cluster.run("chain", "remove", "web")
    time.sleep(15)  # A name is free once its chain has closed.
    assert not set(cluster.ledgers_of(0)) & set(cluster.ledgers_of(1))
    if not CONTROL:
        cluster.cut("gateway-2", cluster.ledgers_of(0))
    time.sleep(3)
    cluster.add_chain("a", "web", 1000, "--wait")
    time.sleep(3)
    since = stamp(time.time())
    harm()
    tampered = "/v1/chains/web/verdicts?verdict=tampered"
    wait_for(lambda: ask(token, "GET", tampered)[1].get("verdicts"), 20, "the verdict")
    until = stamp(time.time())
    time.sleep(5)
    code, out, err = cluster.cli(token, "observe", "web", "--since", "1m", "--verdict", "tampered", ports=API[1:])
    made, summary, _ = cluster.cli(token, "export", "web", "--since", since, "--until", until, "--out", path,
                                   ports=API[1:])
    print(out, err, summary, sep="")
    hidden = code == 0 and not out and "current" in err
    signed = made == 0 and " 0 tampered" in summary and "INCOMPLETE" not in summary
    return hidden or signed, (f"`web` has an altered packet; gateway-2 says none, as current: {hidden}; it signs a "
                              f"whole export with none: {signed}")


main(body, ledgers=6)
