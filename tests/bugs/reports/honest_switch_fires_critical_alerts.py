"""V704. A migration and a security group may raise nothing critical (the brief, The networks that it must fit). Their
findings are labelled `switched`, are `minor`, and have no part in the drop rate (networks.md).

Prometheus scrapes the nodes, and loads packaging/alerts.yml. The switch delivers a guest's packets to both its hosts
for one second, as in a migration. With `--refused`, a security group refuses 5 connections a second instead. The fault
stands if every finding is labelled, and yet a critical alert fires. Needs `prometheus`.

Control: the switch does neither.
"""

import re
import sys
import urllib.request

from harness import CONTROL, TWO_EXITS, chain, frame, json, main, os, paced, shell, time, writer

REFUSED = "--refused" in sys.argv
RULES = os.path.join(os.path.dirname(os.path.abspath(__file__)), "../../../packaging/alerts.yml")


def scene(cluster):
    cluster.apply(chain(exits=TWO_EXITS, more="exit_switched = true", function="switched = true"), "--wait")
    ports = re.findall(r"127\.0\.0\.1:(7[45]01)\b", shell("ss", "-ltn"))  # The verifier's and the ledger's metrics.
    assert len(ports) == 2, ports
    scrape = dict(job_name="chainwitness", static_configs=[dict(targets=[f"127.0.0.1:{port}" for port in ports])])
    every = dict(scrape_interval="2s", evaluation_interval="2s")
    with open(cluster.path("prometheus.yml"), "w") as file:
        json.dump({"global": every, "rule_files": [os.path.abspath(RULES)], "scrape_configs": [scrape]}, file)
    cluster.launch("prometheus", ["prometheus", "--config.file=prometheus.yml", "--storage.tsdb.path=tsdb",
                                  "--web.listen-address=127.0.0.1:9090"])
    cluster.stream(300)
    time.sleep(15)
    if REFUSED and not CONTROL:
        shell(*"tc filter add dev in1 ingress prio 100 protocol ip u32 match ip dport 23 0xffff".split(),
              *"action mirred egress redirect dev lo".split())
    elif not CONTROL:
        shell(*"tc filter add dev out1 egress prio 100 u32 match u32 0 0 action mirred egress mirror dev out2".split())
        time.sleep(1)
        shell(*"tc filter del dev out1 egress prio 100".split())
    line = writer("gen1")
    for serial in paced(5, 35):
        line.send(frame(serial, 5000 + serial, 23))

    findings = [each for verdict in cluster.lines("observe", "web", "--all") for each in verdict.get("findings", [])]
    assert all(each.get("switched") for each in findings) and bool(findings) != CONTROL, findings[:5]
    worst = cluster.lines("incidents", "--all", "--severity", "warning")
    assert not worst, worst
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    alerts = json.load(opener.open("http://127.0.0.1:9090/api/v1/alerts"))["data"]["alerts"]
    critical = [(each["labels"]["alertname"], each["annotations"]["summary"]) for each in alerts
                if each["state"] == "firing" and each["labels"]["severity"] == "critical"]
    return bool(critical), (
        f"{sum(each['packets'] for each in findings)} packets have findings, all labelled `switched`, and no incident "
        "is a "
        f"warning or worse; the critical alerts that fire are {critical}"
    )


main(scene, exits=2)
