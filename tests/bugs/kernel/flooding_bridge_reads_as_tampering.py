"""Both links are one bridge, which has not learned the function's address. It floods the first packets to the exit too.
Each such copy has really gone around the function, and must be told as minor. Nothing else may be told.

With --control the bridge has a static entry for the function.
"""

# Fixed: K28

from net import CLIENT, CONTROL, SERVER, SERVER_MAC
from net import Cluster, Job, chain, findings, main, namespaces, sh, sink, tally, trickle, wire

FUNCTION_MAC = "02:00:00:00:00:05"


def test():
    namespaces("client", "fw", "server")
    sh("ip link add name link up type bridge mcast_snooping 0")
    wire("in", "client", "eth0", "link")
    wire("fw", "fw", "eth0", "link", FUNCTION_MAC)
    wire("out", "server", "eth0", "link", SERVER_MAC)
    sh(f"bridge fdb replace {SERVER_MAC} dev out master static")
    if CONTROL:
        sh(f"bridge fdb replace {FUNCTION_MAC} dev fw master static")
    sh(f"ip address add {CLIENT}/24 dev eth0; ip neighbour add {SERVER} lladdr {FUNCTION_MAC} dev eth0", "client")
    sh(f"ip address add 192.0.2.5/24 dev eth0; ip neighbour add {SERVER} lladdr {SERVER_MAC} dev eth0", "fw")
    sh("cd /proc/sys/net/ipv4; echo 1 >ip_forward; echo 0 | tee conf/{all,eth0}/send_redirects", "fw")
    sh(f"ip address add {SERVER}/24 dev eth0", "server")
    sh(f"""nft 'add table netdev count; add counter netdev count copies'
        nft 'add chain netdev count out {{ type filter hook egress device out priority 0; }}'
        nft 'add rule netdev count out ether daddr {FUNCTION_MAC} udp dport 5000 counter name copies'""")
    cluster = Cluster(chain(enters=f"fw:tx mac {FUNCTION_MAC}", leaves="fw:rx", exit=f"out:tx mac {SERVER_MAC}"))
    got, sent = [job.result() for job in (Job("server", sink), Job("client", trickle, 3))]
    verdicts = cluster.verdicts(wait=2)
    assert len(got) > sent / 2
    found, copies = findings(verdicts), int(sh("nft list counter netdev count copies").split("packets")[1].split()[0])
    assert CONTROL or copies > 0, "the bridge did not flood"
    wrong = found != ({"inject at fw>exit": copies} if copies else {})
    wrong |= any(not each.get("switched") for verdict in verdicts for each in verdict.get("findings", []))
    return wrong, f"{copies} copies reached the exit; verdicts {tally(verdicts)}, findings {found}"


main(test)
