#!/usr/bin/env bash
# Proves a witness around an unmodified nftables firewall, with the kernel's VXLAN and real clients.
# Usage: lab/netns/prove.sh [CHAINWITNESS]. Exits 77 if it may not make network namespaces.
set -euo pipefail
# shellcheck source=lab/netns/common.sh
source "$(dirname "$(realpath "$0")")/common.sh"

blocked_port=2323
forbidden=25 # Packets to that port, sent once through the firewall and once around it.

refused() { metric 7201 'chainwitness_tap_ignored_total{cause="not_from_function"}'; }
counted() { inside "$1" nft -j list counters | jq '[.nftables[].counter.packets // 0] | add'; }
reaches() { (($("${@:2}") == $1)); }

send_forbidden() {
  for ((i = 0; i < forbidden; ++i)); do
    inside client bash -c "echo $i >/dev/udp/$server/$blocked_port"
  done
}

start_everything() {
  "$here/network.sh" up "$prefix"
  cp "$here/cluster.toml" .
  start_servers
  start_cluster
  # The server counts what should never reach it, and does not answer.
  inside server nft "table ip watch { counter leaked {}; chain input { type filter hook input priority 0;
    udp dport $blocked_port counter name leaked drop; }; }"
}

check_honest_chain() {
  await "a verdict on every packet" all_judged
  report_coverage
  expect "tampered blocks" "$(verdicts 'map(select(.verdict == "tampered")) | length')" 0
  (($(counted firewall) >= forbidden)) || die "the firewall blocked only $(counted firewall) packets"
  expect "policy drops, as the firewall counts them" "$(verdicts 'map(.policy_drops) | add')" "$(counted firewall)"
  expect "forbidden packets at the server" "$(counted server)" 0
}

# The edge sends to the witness's return port in the firewall's name.
check_forged_return() {
  inside edge ip address add 10.200.2.2/32 dev lo
  inside edge ip route add 10.200.2.1 via 10.200.1.1
  inside edge ip link add name forged up type vxlan id 100 local 10.200.2.2 remote 10.200.2.1 dstport 4790
  inside edge ip neighbour add 169.254.0.1 lladdr 02:00:00:00:00:01 dev forged
  inside edge ip route add "$server" via 169.254.0.1 dev forged onlink table 100
  send_forbidden
  await "the witness to refuse forged packets" reaches "$forbidden" refused
  expect "forbidden packets at the server" "$(counted server)" 0
  inside edge ip link delete forged
}

check_bypass() {
  inside taps nft -f "$here/bypass.nft"
  send_forbidden
  await "a verdict on every packet" all_judged
  expect "forbidden packets at the server" "$(counted server)" "$forbidden"
  expect "findings" "$(verdicts '[.[].findings[]? | [.kind, .where]] | unique')" '[["reroute","firewall"]]'
  expect "forbidden packets reported" \
    "$(verdicts "[.[].findings[]? | select(.dest_port == $blocked_port).packets] | add")" "$forbidden"
  inside taps "$chainwitness" observe office --verdict tampered --data-dir data | cut -c 1-200
}

# The edge still addresses its frames to the firewall.
check_removal() {
  inside taps nft delete table ip bypass
  inside taps "$chainwitness" chain add office-2 --wait --tenant acme --vni 101 --tagger tagger --exit exit \
    --egress 10.200.1.2:4789 --data-dir data
  "$here/network.sh" switch "$prefix"
  inside taps "$chainwitness" chain remove office --data-dir data
  await "the witness to leave the chain" reaches 0 metric 7201 chainwitness_chains
  send_forbidden
  await "every packet at the server" reaches $((2 * forbidden)) counted server
  echo "ok: packets pass once the firewall is removed"
}

start_everything
run_clients send_forbidden
check_honest_chain
check_forged_return
check_bypass
check_removal
echo "PASSED"
