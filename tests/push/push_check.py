"""Incidents reach a webhook and rsyslog from a real cluster, through gateways' deaths and the receivers' outage."""

import itertools
import pathlib
import sys
import time

from receivers import Rsyslog, Webhook, make_certificate

sys.path.append(str(pathlib.Path(__file__).parents[1] / "bugs/clients"))
from harness import API, MODIFY, get, main, packet, send, wait_for  # noqa: E402
from testbed.script import wait  # noqa: E402

ODD = 'wéb "1" <b>] 5 <0>'
CHAINS = [ODD, *(f"c{n}" for n in range(7))]


def first_sights(incidents):
    return list(dict.fromkeys(each["chain"] for each in incidents if each["type"] == "tampering"))


def body(cluster):
    certificate = make_certificate(cluster.path("receiver"))
    stranger = make_certificate(cluster.path("stranger"), "DNS:other.example")
    hook, plain, slow, syslog = (
        Webhook(certificate, dribbles=True),
        Webhook(certificate, "HTTP/1.0"),
        Webhook(certificate),
        Rsyslog(certificate),
    )
    slow.delay = 60
    cluster.others.append(syslog.start())
    acme, other = cluster.add_tenant("acme"), cluster.add_tenant("other")
    for n, name in enumerate(CHAINS):
        cluster.add_chain("acme", name, 100 + n)
    cluster.add_chain("other", "theirs", 99)

    def add(token, name, url, *flags, authority=certificate):
        code, out, err = cluster.cli(token, "push", "add", name, url, "--receiver-ca", authority + ".crt", *flags)
        return (out if code == 0 else f"{code}: {err}").strip()

    def errors(token, port=API[0]):
        return {each["name"]: each["error"] for each in get(token, "/v1/destinations", port)["destinations"]}

    def allow(tenant, *receivers):
        cluster.run("push", "allow", tenant, *receivers)

    assert "does not allow" in add(acme, "hook", hook.url)
    assert cluster.cli(acme, "push", "allow", "acme", "*")[0] != 0
    allow("acme", "127.0.0.1", "localhost:6514")
    allow("other", "127.0.0.0/8")
    secret, plain_secret = add(acme, "hook", hook.url), add(acme, "plain", plain.url, "--severity", "critical")
    assert secret.startswith("whsec_") and add(acme, "syslog", syslog.url).startswith("added")
    assert "already" in add(acme, "hook", hook.url)
    add(other, "slow", slow.url)
    add(other, "misnamed", Webhook(stranger).url, authority=stranger)
    add(other, "unknown", Webhook(stranger).url)
    assert cluster.cli(other, "push", "list", "--tenant", "acme")[0] != 0
    assert secret not in cluster.cli(acme, "push", "list", "--json")[1]

    serials, harmed, delays = itertools.count(), [], []

    def harm():
        """Alters a packet of the next chain, and one of the other tenant's."""
        for vni in 99, 100 + len(harmed):
            send(lambda n: packet(vni, next(serials), act=MODIFY * (n == 50)), 1000, 0.1)
        harmed.append(CHAINS[len(harmed)])

    def what_the_cluster_says():
        return [cluster.cli(acme, *words) for words in (["incidents", "--all"], ["push", "list"])]

    def all_arrive():
        began = time.time()
        for read in (lambda: hook.incidents(secret), lambda: plain.incidents(plain_secret), syslog.incidents):
            wait(lambda: len(first_sights(read())) >= len(harmed), 40)
            assert first_sights(read()) == harmed, (harmed, first_sights(read()), what_the_cluster_says())
        delays.append(round(time.time() - began, 1))

    time.sleep(4)  # Taps excuse extra packets for 3 s after their logs begin.
    harm()
    all_arrive()
    for gateway in "gateway-1", "gateway-2":
        cluster.kill(gateway)
        harm()
        all_arrive()
        cluster.start(gateway)
        cluster.wait_healthy()

    hook.status, plain.status = 503, 302
    syslog.stop()
    for _ in range(3):
        harm()
        wait_for(lambda: first_sights(get(acme, "/v1/incidents")["incidents"]) == harmed, 30, "the incident")
    wait_for(lambda: all(errors(acme).values()), 30, "the list to show the failures")
    assert "503" in errors(acme)["hook"] and "302" in errors(acme)["plain"], errors(acme)
    for gateway in "gateway-1", "gateway-2":
        cluster.kill(gateway)
        cluster.start(gateway)
    cluster.wait_healthy()
    hook.status = plain.status = 200
    cluster.others.append(syslog.start())
    all_arrive()
    wait_for(lambda: not any(errors(acme).values()), 30, "the list to show no failure")

    listed = {each["id"] for each in get(acme, "/v1/incidents?type=tampering")["incidents"]}
    assert {each["id"] for each in plain.incidents(plain_secret)} == listed
    assert {each["tenant"] for each in hook.incidents(secret) + syslog.incidents()} == {"acme"}
    assert "mismatch" in errors(other)["misnamed"] and "certificate" in errors(other)["unknown"], errors(other)

    # A name alone opens no address of the provider's own network.
    assert cluster.cli(acme, "push", "remove", "plain")[0] == 0
    allow("acme", "localhost", hook.url.split("/")[2])
    harm()
    wait_for(lambda: first_sights(hook.incidents(secret)) == harmed, 40, "the last incident")
    wait_for(lambda: "none of its addresses" in errors(acme)["syslog"], 30, "the refusal")
    assert first_sights(plain.incidents(plain_secret)) == first_sights(syslog.incidents()) == harmed[:-1]
    return False, f"seconds to delivery: from a deed, from two with a gateway's death, from the outage's end: {delays}"


main(body)
