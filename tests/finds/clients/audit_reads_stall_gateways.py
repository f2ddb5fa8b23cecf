"""H718. One tenant's reads of its own audit trail stall the gateways, so another tenant's verdicts come late.

Promise (api.md, Limits): "A tenant's share of the gateway's thread: A third"; (the brief, promise 9): one tenant's
flood does not delay another's verdicts. Trigger: tenant b makes 1,000 changes, and reads GET /v1/audit on 800
connections. Control: it reads GET /v1/keys on as many. """

# Open: H718
# Shows: by timing
from harness import CONTROL, ask, delays_of, get, keep_asking, main, thread


def body(cluster):
    victim, other = cluster.tenant_with_traffic(), cluster.add_tenant("b")
    cluster.run("push", "allow", "b", "127.0.0.1")

    def change(name):
        for _ in range(125):
            assert (
                ask(other, "POST", "/v1/destinations", {"name": name, "url": "https://127.0.0.1:9/" + "x" * 1000})[0]
                == 200
            )
            ask(other, "DELETE", "/v1/destinations/" + name)

    for job in [thread(change, f"d{n}") for n in range(4)]:
        job.join()
    assert len(get(other, "/v1/audit")["entries"]) == 1000
    cluster.background(keep_asking, other, "GET", "/v1/keys" if CONTROL else "/v1/audit", 800)
    worst = max(delays_of(cluster, victim, 40))
    return worst > 2.2, f"expected tenant a's verdicts within 2 s; the slowest took {worst:.1f} s"


main(body)
