#!/usr/bin/env bash
# One chain has two entries, two firewalls behind ECMP, an IPS for TCP only, a proxy, a routed link and a way back.
# Each node of the cluster is killed under load, and a switch alters a packet just then.
#
#     client  - edge  <-> fw  <-> (ips) <-> dpi <-> router <-> edge - server
#     client2 - edge2 <-> fw2
# shellcheck source=tests/pilot/provider.sh
source "$(dirname "$0")/../provider.sh"

build_provider {tagger,exit,witness,verifier}:s5
guest fw2 s5 6 3
firewall fw2
second_edge fw fw2
two_way fw s2 2 1 3
two_way fw2 s5 6 1 3
two_way ips s3 3 12 4
two_way dpi s4 4 13 9
for each in edge edge2; do steer $each 2 6; done
steer ips 12 16
for each in fw fw2; do
  inside $each ip rule add not ipproto tcp table 7
  inside $each ip route add "$server" via "$(address 4)" dev b onlink table 7
done
inside dpi ip rule add not ipproto tcp table 7
inside dpi ip route add throw "$server" table 7
inside dpi ip route add default table 7 nexthop via "$(address 12)" nexthop via "$(address 16)"
proxy_in dpi
router_on s3 9 14
inside s3 ip route add "$server" via "$(address 11)" table 7
second_arm edge s1 11
inside edge ip rule add iif server table 7
inside edge ip route add default via "$(address 9)" dev b onlink table 7
{
  head_of_chain
  cat <<TOML
select = ["net $server"]
exit_routed = true
taggers = [
  { name = "s1", node = "tagger-s1", at = ["edge:rx", "edge-b:rx back"] },
  { name = "s5", node = "tagger-s5", at = ["edge2:rx"] },
]
exits = [
  { name = "s1", node = "exit-s1", at = ["edge-b:tx mac $(mac 11)", "edge:tx back mac $(mac 1)"] },
  { name = "s5", node = "exit-s5", at = ["edge2:tx back mac $(mac 7)"] },
]
[[chain.function]]
name = "fw"
witnesses = [
  { name = "s2", node = "witness-s2", $(both_arms fw 2 ', ') },
  { name = "s5", node = "witness-s5", $(both_arms fw2 6 ', ') },
]
TOML
  firewall_rights
  two_way_function ips s3 3 && echo 'select = ["tcp"]'
  two_way_function dpi s4 4 && proxy_rights
} | apply
ask client2
start client2 bash -c "while sleep 0.3; do : </dev/tcp/$server/23; done"
start_traffic
honest "before the kills" sleep 3

inside s4 nft "add table bridge tamper; add chain bridge tamper in { type filter hook prerouting priority filter; }
  add rule bridge tamper in iifname dpi-b udp dport 6090 $alter"
deeds=()
do_deed() {
  deeds+=("[$(clock), $(send 6090 secret && clock)]")
}

cp verdicts.json first.json
mapfile -t nodes < <(for each in "${supervisors[@]}"; do pgrep -P "$each"; done)
expect "processes to kill" ${#nodes[@]} 14 # Of 17 nodes, since a server's taps share one.
for node in "${nodes[@]}"; do
  kill -KILL "$node"
  do_deed
  sleep 1
  await "the cluster" cw status --check
done
await "a sound block" has_verdict_after "$(clock) + 4" "$sound"
do_deed
await "the last deed" has_verdict_after "$(clock) - 2" '.verdict == "tampered"'
is_covered "after the kills" sleep 3

expect "findings that no deed explains" "$(verdicts '[.[].findings[]? | select((.dest_port // 6090) != 6090
  or all(., .or[]?; .kind + " " + .where | test("^modify dpi>exit") | not))]')" '[]'
expect "no more findings than deeds" "$(verdicts "[.[].findings[]?.packets] | add <= ${#deeds[@]}")" true
expect "deeds in a time that reads as sound" "$(verdicts "$at map(select($sound | not)) as \$told | [$(IFS=, && echo "${deeds[*]}")]
  | map(select(. as [\$from, \$to] | \$told | all((.first_time | at) > \$to or (.last_time | at) < \$from)))")" '[]'
expect "flows with a block twice, or skipped" "$(verdicts 'map(select(.flow | endswith("-1") | not)) | group_by(.flow)
  | map(select(map(.block) != [range(length)]) | .[0].flow)')" '[]'
cmp --bytes "$(stat --format %s first.json)" first.json verdicts.json || die "a saved verdict has changed"
