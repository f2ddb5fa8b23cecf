#!/usr/bin/env bash
# One chain whose guests are on 64 servers, each in a namespace with its own tagger and exit. One guest in eight is
# busy, and the rest send a packet a second. Then the switch drops a packet of each guest's, and one for each.
# shellcheck source=tests/pilot/provider.sh
source "$(dirname "$0")/provider.sh"

mapfile -t numbers < <(seq 64)
guest_address() { echo "192.0.2.$((100 + $1))"; }

# port SERVER GUEST ARM PORT NUMBER ADDRESS BRIDGE
port() {
  ip -n "$prefix-$1" link add "$4" up master "$7" type veth peer name "$3" address "$(mac "$5")" netns "$prefix-$2"
  tc -n "$prefix-$1" qdisc add dev "$4" clsact
  ip -n "$prefix-$2" -batch - <<<"address add $6/24 dev $3
    link set dev $3 up"
}

# This namespace has the operator, and a switch each for the nodes' calls and for the tenant.
ip link add name calls up type bridge
ip address add 198.18.0.254/24 dev calls
ip link add name tenant up type bridge mcast_snooping 0
for n in "${numbers[@]}"; do
  host "s$n" && host "g$n"
  ip link add "calls$n" up master calls type veth peer name eth0 netns "$prefix-s$n"
  ip link add "tenant$n" up master tenant type veth peer name trunk netns "$prefix-s$n"
  ip -n "$prefix-s$n" -batch - <<<"address add 198.18.0.$n/24 dev eth0
    link set eth0 up
    link add br0 up type bridge mcast_snooping 0
    link set trunk master br0 up"
  port "s$n" "g$n" a vm "$n" "$(guest_address "$n")" br0
  ip -n "$prefix-g$n" route add default via 192.0.2.1
done
host fw && host server
inside s1 ip link add outer up type bridge mcast_snooping 0
port s1 fw a fw-a 201 192.0.2.1 br0
port s1 fw b fw-b 202 198.51.100.1 outer
port s1 server a srv 203 "$server" outer
inside server ip route add default via 198.51.100.1
inside fw sysctl -qw net.ipv4.ip_forward=1

node() { echo "{ name = \"$1-s$2\", role = \"$1\", host = \"198.18.0.$2\" },"; }
{
  printf 'groups = 1\nreplicas = 3\nnode = [\n'
  for n in 2 3 4; do node ledger $n; done
  node gateway 3 && node verifier 1 && node witness 1
  for n in "${numbers[@]}"; do node tagger "$n" && node exit "$n"; done
  printf ']\n[[tenant]]\nname = "acme"\n'
} >fleet.toml
cw init fleet.toml --bundles bundles >init.log 2>&1
for n in "${numbers[@]}"; do start "s$n" "$chainwitness" up --data-dir "bundles/198.18.0.$n"; done
await "the cluster" cw status --check

# instances ROLE POINT FIRST_SERVERS_OTHER
instances() {
  echo "$1s = [{ name = \"s1\", node = \"$1-s1\", at = [\"$2\", \"$3\"] },"
  for n in "${numbers[@]:1}"; do echo "{ name = \"s$n\", node = \"$1-s$n\", at = [\"$2\"] },"; done
  echo ']'
}
cat >chain.toml <<TOML
$(head_of_chain)
$(instances tagger ports/web:rx 'srv:rx back')
$(instances exit 'ports/web:tx back mac own' "srv:tx mac $(mac 203)")

[[chain.function]]
name = "fw"
witness = "witness-s1"
enters = ["fw-a:tx mac $(mac 201)", "fw-b:tx back mac $(mac 202)"]
leaves = ["fw-b:rx", "fw-a:rx back"]
switched = true
TOML
await "the chain" cw chain apply --wait chain.toml
for n in "${numbers[@]}"; do cw port put web "vm$n" "198.18.0.$n" --interface vm --mac "$(mac "$n")" >/dev/null; done
for n in "${numbers[@]}"; do cw port wait web "vm$n" "198.18.0.$n" >/dev/null; done
for n in "${numbers[@]}"; do start "g$n" ping -nq -i "$( ((n % 8 == 0)) && echo 0.005 || echo 1)" "$server"; done
await "a sound block" has_verdict_after "$(clock) + 4" "$sound"

from=$(clock)
PILOT_TIMING='' honest "64 servers" sleep 15
recent="$at map(select((.first_time | at) > $from and .packets > 0))"
echo "packets by verdict: $(verdicts "$recent | group_by(.reason) | map({(.[0].reason // .[0].verdict): map(.packets) | add}) | add")"
expect "taggers with sound blocks" "$(verdicts "$recent | map(select($sound).flow[:16]) | unique | length")" 64
expect "some are clean" "$(verdicts "$recent | any(.verdict == \"clean\")")" true
cw status --check >/dev/null || die "the cluster is not healthy: $(cw status)"

# The first server's guest is beside the firewall, so its own bridge is the one that all cross.
inside s1 nft "add table bridge tamper; add chain bridge tamper in { type filter hook prerouting priority filter; }
  add rule bridge tamper in iifname != srv iifname != fw-b udp dport 6090 drop"
for n in "${numbers[@]}"; do
  inside "g$n" bash -c "echo secret >/dev/udp/$server/6090"
  inside server bash -c "echo secret >/dev/udp/$(guest_address "$n")/6090"
done
await "the verdicts" has_verdict_after "$(clock) + 4" '.packets > 0'
found='[.[].findings[]?]'
expect "the findings" "$(verdicts "$found | [(map([.kind, .dest_port]) | unique), (map(.packets) | add)]")" '[[["drop",6090]],128]'
expect "servers named" "$(verdicts "$found | map(.where | select(startswith(\"tagger[\"))) | unique | length")" 64
expect "guests that missed a packet" "$(verdicts "$found | map(select(.where == \"fw>exit\").dest_ip) | unique | length")" 64
