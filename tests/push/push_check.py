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

    # The provider's own.
    noc, noc_syslog = Webhook(certificate), Rsyslog(make_certificate(cluster.path("provider")), 6515)
    cluster.others.append(noc_syslog.start())
    for words in ["add", "spy", hook.url], ["list"], ["remove", "noc"]:
        assert "operator's token" in cluster.cli(acme, "push", *words, "--all-tenants")[2]
    noc_secret = cluster.run("push", "add", "noc", noc.url, "--all-tenants", "--receiver-ca", certificate + ".crt")
    cluster.run("push", "add", "logs", noc_syslog.url, "--all-tenants", "--receiver-ca", cluster.path("provider.crt"))
    assert "noc" in cluster.run("push", "list", "--all-tenants") and "noc" not in errors(acme)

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

    listed |= {each["id"] for each in get(other, "/v1/incidents?type=tampering")["incidents"]}
    for read in (lambda: noc.incidents(noc_secret.strip()), noc_syslog.incidents):
        wait_for(lambda: listed <= {each["id"] for each in read()}, 40, "both tenants' incidents at the provider")
        deeds = [each for each in read() if each["type"] == "tampering"]
        assert all(each["tenant"] == ("other" if each["chain"] == "theirs" else "acme") for each in deeds), deeds
        assert all(tap["node"] and tap["server"] for each in deeds for tap in each["taps"]) and deeds[0]["taps"], deeds
    assert not any("taps" in each for each in hook.incidents(secret))

    # A tenant's acknowledgement is only a note to the provider.
    cluster.run("push", "remove", "logs", "--all-tenants")
    noc.status = 503
    harm()
    all_arrive()
    last = next(each["id"] for each in plain.incidents(plain_secret) if each["chain"] == harmed[-1])
    assert cluster.cli(acme, "acknowledge", last, "seen")[0] == 0
    tried = noc.refused
    wait_for(lambda: noc.refused > tried + 1, 40, "a try that began after the note")
    noc.status = 200

    def with_note():
        return [each for each in noc.incidents(noc_secret.strip()) if each["id"] == last and "other_notes" in each]

    wait_for(with_note, 40, "the noted incident")
    noted = with_note()[0]
    assert "acknowledged" not in noted and noted["other_notes"][0]["note"] == "seen", noted

    # A name alone opens no address of the provider's own network.
    assert cluster.cli(acme, "push", "remove", "plain")[0] == 0
    allow("acme", "localhost", hook.url.split("/")[2])
    harm()
    wait_for(lambda: first_sights(hook.incidents(secret)) == harmed, 40, "the last incident")
    wait_for(lambda: "none of its addresses" in errors(acme)["syslog"], 30, "the refusal")
    assert first_sights(plain.incidents(plain_secret)) == first_sights(syslog.incidents()) == harmed[:-1]
    return False, f"seconds to delivery: from a deed, from two with a gateway's death, from the outage's end: {delays}"


main(body)
