"""`acknowledge --seen-packets 2` is run for an incident that has grown past 100. It says that it is acknowledged.

With `--control` it says `--seen-packets 100`.
"""

# Fixed: N3226

from harness import CONTROL, MODIFY, get, main, packet, send, wait_for


def body(cluster):
    token = cluster.add_tenant("a")
    cluster.add_chain("a", "web", 1000, "--wait")
    cluster.background(send, lambda n: packet(1000, n), 1000, 120)
    send(lambda n: packet(1000, (1 << 40) + n, act=MODIFY), 110, 1)

    def grown():
        found = get(token, "/v1/incidents?type=tampering")["incidents"]
        return [one for one in found if sum(each["packets"] for each in one["findings"]) >= 100]

    id = wait_for(grown, 20, "100 altered packets")[0]["id"]
    code, out, err = cluster.cli(token, "acknowledge", id, "--seen-packets", 100 if CONTROL else 2)
    claims = code == 0 and out.startswith("acknowledged") and not err
    holds = "acknowledged" in get(token, f"/v1/incidents?id={id}")["incidents"][0]
    return claims != holds, f"it exits {code} and says {out + err!r}; the incident is acknowledged: {holds}"


main(body)
