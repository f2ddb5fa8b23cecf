#!/usr/bin/env bash
# Two guests behind real OVN, which answers DHCP, applies a security group and carries their pings to each other.
# One guest stops, and the other migrates to a second hypervisor. None of that may raise more than a minor incident,
# or hide a deed.
# It needs the programs of Debian's ovn-central and ovn-host on its PATH, and starts its own copies.
# shellcheck source=tests/pilot/provider.sh
source "$(dirname "$0")/provider.sh"

export OVN_NB_DB=unix:$PWD/nb.sock OVN_SB_DB=unix:$PWD/sb.sock
export {OVS,OVN}_{RUN,LOG,DB}DIR="$PWD"
cw() { inside hv1 "$chainwitness" "$@"; }
vsctl() { OVS_RUNDIR=$PWD/$1 ovs-vsctl "${@:2}"; }

start_central() {
  local name share
  share=$(dirname "$(command -v ovn-northd)")/../share/ovn
  for name in nb sb; do
    ovsdb-tool create $name.db "$share/ovn-$name.ovsschema"
    start hv1 ovsdb-server $name.db "--remote=punix:$PWD/$name.sock"
    await "the database $name" test -S $name.sock
  done
  start hv1 ovn-northd
  ovn-nbctl ls-add inner -- ls-add outer
}

# start_hypervisor NUMBER: its nodes' calls go by eth0, and OVN's tunnel by tep.
start_hypervisor() {
  local name=hv$1
  local -x OVS_RUNDIR=$PWD/$name
  mkdir "$name"
  inside "$name" ip address add "198.18.0.$1/24" dev eth0
  ovsdb-tool create "$name/conf.db" /usr/share/openvswitch/vswitch.ovsschema
  start "$name" ovsdb-server "$name/conf.db" "--remote=punix:$OVS_RUNDIR/db.sock"
  await "the database of $name" test -S "$name/db.sock"
  ovs-vsctl --no-wait init -- set open . external_ids:{system-id="$name",ovn-encap-type=geneve,ovn-encap-ip="198.19.0.$1"} \
    external_ids:{"ovn-remote=$OVN_SB_DB",ovn-bridge-datapath-type=netdev}
  start "$name" ovs-vswitchd --disable-system --pidfile
  ovs-vsctl add-br br-int -- set bridge br-int datapath_type=netdev fail_mode=secure \
    -- add-br phy -- set bridge phy datapath_type=netdev -- add-port phy tep
  inside "$name" ip address add "198.19.0.$1/24" dev phy
  inside "$name" ip link set phy up
  start "$name" ovn-controller "unix:$OVS_RUNDIR/db.sock"
}

# The switch's end of a port. A switch in user space has its copy of a frame before a tagger could hold it. So each
# port is on a Linux bridge of its own, as in OpenStack's hybrid plug. With PILOT_PLAIN_PLUG it is on the switch
# itself, and blocks can only be intact.
end_of() { if [[ -n ${PILOT_PLAIN_PLUG:-} ]]; then echo "$1"; else echo "$1-ovs"; fi; }

# plug_in HYPERVISOR GUEST ARM PORT NUMBER ADDRESS: the port gets its own address as from libvirt.
plug_in() {
  inside "$1" ip link add "$4" up address "$(mac "$5" | sed s/^02/fe/)" type veth \
    peer name "$3" address "$(mac "$5")" netns "$prefix-$2"
  inside "$1" tc qdisc add dev "$4" clsact
  if [[ -z ${PILOT_PLAIN_PLUG:-} ]]; then
    inside "$1" ip link add "$4-br" up type bridge mcast_snooping 0
    inside "$1" ip link add "$4-up" master "$4-br" up type veth peer name "$4-ovs"
    inside "$1" ip link set "$4-ovs" up
    inside "$1" ip link set "$4" master "$4-br"
  fi
  inside "$2" ethtool -K "$3" tx off >/dev/null
  inside "$2" ip address add "$6/24" dev "$3"
  inside "$2" ip link set dev "$3" up
  vsctl "$1" add-port br-int "$(end_of "$4")" -- set interface "$(end_of "$4")" "external_ids:iface-id=$4"
}

# unplug HYPERVISOR PORT
unplug() {
  vsctl "$1" del-port "$(end_of "$2")"
  inside "$1" ip link del "$2"
}

# attach GUEST ARM PORT NUMBER ADDRESS SWITCH
attach() {
  ovn-nbctl lsp-add "$6" "$3" -- lsp-set-addresses "$3" "$(mac "$4") $5" -- lsp-set-options "$3" requested-chassis=hv1
  plug_in hv1 "${@:1:5}"
}

for each in hv1 hv2 client neighbour moved fw server; do host $each; done
for each in eth0 tep; do
  inside hv1 ip link add $each up mtu 1700 type veth peer name $each mtu 1700 netns "$prefix-hv2"
  inside hv2 ip link set $each up
done
start_central
for each in 1 2; do start_hypervisor $each; done
await "the tunnel's far end" inside hv1 ping -c 1 -W 1 198.19.0.2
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
  { role = "ledger", host = "198.18.0.1", count = 3 }, { role = "gateway", host = "198.18.0.1" },
  { role = "verifier", host = "198.18.0.1" }, { role = "witness", host = "198.18.0.1" },
  { role = "tagger", host = "198.18.0.1" }, { role = "exit", host = "198.18.0.1" },
  { role = "tagger", name = "tagger-s2", host = "198.18.0.2" }, { role = "exit", name = "exit-s2", host = "198.18.0.2" },
]
[[tenant]]
name = "acme"
TOML
cw init cluster.toml --bundles bundles >init.log 2>&1
for each in 1 2; do start hv$each "$chainwitness" up --data-dir bundles/198.18.0.$each; done
await "the cluster" cw status --check
start_servers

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
cw port put web vm1 198.18.0.1 --interface vm1 --mac "$(mac 1)"
cw port put web vm2 198.18.0.1 --interface vm2 --mac "$(mac 2)"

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
  unplug hv1 vm2
  sleep 3
}

start client ping -nq -i 0.005 "$server"
pinging=$!
await "a sound block" has_verdict_after "$(clock) + 4" "$sound"
honest "DHCP" eval 'ask_for_address && sleep 2'
honest "a ping between neighbours" inside client ping -nq -c 30 -w 20 -i 0.1 192.0.2.3
honest "a guest that stops" stop_neighbour

for each in 1 2 3; do send 25 "mail $each"; done
settle
expect "the security group" "$(deeds)" '[["drop",25,true]]'

# While a guest moves, OVN delivers to both hypervisors.
cw port put web vm1 198.18.0.2 --interface vm1 --mac "$(mac 1)"
plug_in hv2 moved a vm1 1 "$client"
cw port wait web vm1 198.18.0.2
ovn-nbctl --wait=hv lsp-set-options vm1 requested-chassis=hv1,hv2
sleep 2
kill $pinging
sleep 0.5
ovn-nbctl --wait=hv lsp-set-options vm1 requested-chassis=hv2
unplug hv1 vm1
cw port delete web vm1 198.18.0.1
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
