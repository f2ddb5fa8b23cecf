#!/usr/bin/env bash
# Two guests behind real OVN, which answers DHCP, applies a security group and carries their pings to each other.
# One guest stops, and the other migrates. None of that may raise more than a minor incident, or hide a deed.
# It needs the programs of Debian's ovn-central and ovn-host on its PATH, and starts its own copies.
# shellcheck source=tests/pilot/provider.sh
source "$(dirname "$0")/provider.sh"

export {OVS,OVN}_{RUN,LOG,DB}DIR="$PWD" OVN_NB_DB=unix:$PWD/nb.sock OVN_SB_DB=unix:$PWD/sb.sock
cw() { inside hv "$chainwitness" "$@"; }

start_ovn() {
  local name share
  share=$(dirname "$(command -v ovn-northd)")/../share/ovn
  ovsdb-tool create db.db /usr/share/openvswitch/vswitch.ovsschema
  for name in nb sb; do ovsdb-tool create $name.db "$share/ovn-$name.ovsschema"; done
  for name in db nb sb; do
    start hv ovsdb-server $name.db "--remote=punix:$PWD/$name.sock"
    await "the database $name" test -S $name.sock
  done
  ovs-vsctl --no-wait init -- set open . external_ids:{system-id=hv,ovn-encap-type=geneve,ovn-encap-ip=127.0.0.1} \
    external_ids:{"ovn-remote=$OVN_SB_DB",ovn-bridge-datapath-type=netdev}
  start hv ovs-vswitchd "unix:$PWD/db.sock" --pidfile
  start hv ovn-northd
  ovs-vsctl add-br br-int -- set bridge br-int datapath_type=netdev fail_mode=secure
  start hv ovn-controller "unix:$PWD/db.sock"
  ovn-nbctl ls-add inner -- ls-add outer
}

# cable GUEST ARM PORT NUMBER ADDRESS: the port gets its own address as from libvirt.
# A switch in user space has its copy of a frame before a tagger could hold it. So the port is on a Linux bridge of its
# own, as in OpenStack's hybrid plug, and PORT-ovs leads from that to the switch.
cable() {
  inside hv ip link add "$3" address "$(mac "$4" | sed s/^02/fe/)" type veth peer name "$2" address "$(mac "$4")" netns "$prefix-$1"
  inside hv tc qdisc add dev "$3" clsact
  inside hv ip link add "$3-br" up type bridge mcast_snooping 0
  inside hv ip link add "$3-up" master "$3-br" up type veth peer name "$3-ovs"
  inside hv ip link set "$3-ovs" up
  inside hv ip link set "$3" master "$3-br" up
  inside "$1" ethtool -K "$2" tx off >/dev/null
  inside "$1" ip address add "$5/24" dev "$2"
  inside "$1" ip link set dev "$2" up
}

# attach GUEST ARM PORT NUMBER ADDRESS SWITCH
attach() {
  cable "${@:1:5}"
  ovn-nbctl lsp-add "$6" "$3" -- lsp-set-addresses "$3" "$(mac "$4") $5"
  ovs-vsctl add-port br-int "$3-ovs" -- set interface "$3-ovs" "external_ids:iface-id=$3"
}

for each in hv client neighbour moved fw server; do host $each; done
start_ovn
attach client a vm1 1 "$client" inner
attach neighbour a vm2 2 192.0.2.3 inner
attach fw a fw-a 3 192.0.2.1 inner
attach fw b fw-b 4 198.51.100.1 outer
attach server a srv 5 "$server" outer
for each in client neighbour; do inside $each ip route add default via 192.0.2.1; done
inside fw sysctl -qw net.ipv4.ip_forward=1
inside fw nft 'add table ip nat; add chain ip nat post { type nat hook postrouting priority srcnat; }
  add rule ip nat post oifname b masquerade'
dhcp=$(ovn-nbctl create DHCP_Options cidr=192.0.2.0/24 \
  options='"server_id"="192.0.2.254" "server_mac"="02:00:00:00:00:fe" "lease_time"="3600" "router"="192.0.2.1"')
ovn-nbctl --wait=hv lsp-set-dhcpv4-options vm1 "$dhcp" -- acl-add inner from-lport 1100 udp.dst==25 drop
await "the network" inside client ping -c 1 -W 1 "$server"

cat >cluster.toml <<'TOML'
groups = 1
replicas = 3
node = [
  { role = "ledger", count = 3 }, { role = "gateway" }, { role = "verifier" },
  { role = "tagger" }, { role = "witness" }, { role = "exit" },
  { role = "tagger", name = "tagger-s2", host = "127.0.0.2" }, { role = "exit", name = "exit-s2", host = "127.0.0.2" },
]
[[tenant]]
name = "acme"
TOML
start hv "$chainwitness" up cluster.toml
await "the cluster" cw status --check
start_servers

# The second instance stands for the server to which a guest moves.
apply <<TOML
$(head_of_chain)
select = ["not udp port 67-68", "not src net 192.0.2.0/24 dst net 192.0.2.0/24"]
taggers = [
  { name = "s1", node = "tagger", at = ["ports/web:rx", "srv:rx back"] },
  { name = "s2", node = "tagger-s2", at = ["ports/web:rx"] },
]
exits = [
  { name = "s1", node = "exit", at = ["srv:tx mac $(mac 5)", "ports/web:tx back mac own"] },
  { name = "s2", node = "exit-s2", at = ["ports/web:tx back mac own"] },
]

[[chain.function]]
name = "fw"
witness = "witness"
enters = ["fw-a:tx mac $(mac 3)", "fw-b:tx back mac $(mac 4)"]
leaves = ["fw-b:rx", "fw-a:rx back"]
may_drop = true
allow = ["nat"]
switched = true
TOML
cw port put web vm1 127.0.0.1 --interface vm1 --mac "$(mac 1)"
cw port put web vm2 127.0.0.1 --interface vm2 --mac "$(mac 2)"

deeds() { verdicts '[.[].findings[]? | [.kind, .dest_port, .switched // false]] | unique'; }
settle() { await "the verdicts" has_verdict_after "$(clock) + 4" '.packets > 0'; }
graver() { cw incidents --type tampering,drop,blackout --json | jq -cs 'map(.summary)'; }

ask_for_address() {
  inside client python3 - "$(mac 1)" <<'PYTHON'
import socket, sys
line = socket.socket(type=socket.SOCK_DGRAM)
line.setsockopt(socket.SOL_SOCKET, socket.SO_BROADCAST, 1)
line.bind(("", 68))
line.settimeout(10)
mac = bytes.fromhex(sys.argv[1].replace(":", ""))
discover = bytes([1, 1, 6, 0, 9, 9, 9, 9]) + bytes(20) + mac + bytes(202) + bytes([99, 130, 83, 99, 53, 1, 1, 255])
line.sendto(discover, ("255.255.255.255", 67))
assert line.recv(2000)[0] == 2
PYTHON
}

stop_neighbour() {
  ovs-vsctl del-port vm2-ovs
  inside hv ip link del vm2
  sleep 3
}

start client ping -nq -i 0.005 "$server"
pinging=$!
await "a sound block" has_verdict_after "$(clock) + 4" "$sound"
honest "DHCP" eval 'ask_for_address && sleep 2'
honest "a ping between neighbours" inside client ping -nq -c 30 -i 0.1 192.0.2.3
honest "a guest that stops" stop_neighbour

for each in 1 2 3; do send 25 "mail $each"; done
settle
expect "the security group" "$(deeds)" '[["drop",25,true]]'

# Between two hypervisors, OVN delivers to both ports while a guest moves. This one has only one, so tc does that.
cw port put web vm1 127.0.0.2 --interface vm1-moved --mac "$(mac 1)"
cable moved a vm1-moved 1 "$client"
cw port wait web vm1 127.0.0.2
sleep 1
inside hv tc filter add dev vm1 egress priority 9 protocol ip u32 match u32 0 0 action mirred egress mirror dev vm1-moved
sleep 1
kill $pinging
sleep 0.5
ovs-vsctl del-port vm1-ovs -- add-port br-int vm1-moved-ovs -- set interface vm1-moved-ovs external_ids:iface-id=vm1
inside hv ip link del vm1
cw port delete web vm1 127.0.0.1
ovn-nbctl --wait=hv sync
inside moved ip route add default via 192.0.2.1
await "the guest's new port" inside moved ping -c 1 -W 1 192.0.2.1
start moved ping -nq -i 0.005 "$server"
settle
is_covered "after the migration" sleep 3
expect "the migration's copies" "$(deeds)" '[["drop",25,true],["inject",0,true]]'
expect "the incidents" "$(cw incidents --type switched --json | jq -cs 'map(.severity) | unique')" '["minor"]'
expect "graver incidents" "$(graver)" '[]'

# The switch drops one datagram of a connection that it otherwise passes.
ovn-nbctl --wait=hv acl-add inner from-lport 1100 'udp.dst==6090 && ip.ttl==33' drop
inside moved python3 - "$server" <<'PYTHON'
import socket, sys, time
line = socket.socket(type=socket.SOCK_DGRAM)
for number in range(400):
    line.setsockopt(socket.IPPROTO_IP, socket.IP_TTL, 33 if number == 200 else 64)
    line.sendto(b"number %d" % number, (sys.argv[1], 6090))
    time.sleep(0.005)
PYTHON
settle
expect "an aimed drop" "$(deeds)" '[["drop",25,true],["drop",6090,false],["inject",0,true]]'
