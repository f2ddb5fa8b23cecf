#!/usr/bin/env bash
# Proves the permissions on real functions, with real clients: a masquerading nftables firewall, a program on
# netfilter's queue, and a bridge with two instances.
# Usage: lab/netns/real.sh [CHAINWITNESS [--handover]]. Exits 77 if it may not make network namespaces.
# With --handover the chain's verifier is killed, and then drained, under the clients and again amid the tampering.
set -euo pipefail
# shellcheck source=lab/netns/common.sh
source "$(dirname "$(realpath "$0")")/common.sh"

handover=${2:-}

forwarded() { inside "$1" cat /sys/class/net/chain/statistics/tx_packets; }
witness_bytes() { inside taps curl -s "10.200.1.1:$1/metrics" | awk '/^chainwitness_sent_bytes_total.*pull/ { n += $2 } END { print n }'; }

start_everything() {
  "$here/network.sh" real "$prefix"
  cat "$here/cluster.toml" "$here/real-functions.toml" >cluster.toml
  [[ -z $handover ]] || sed -i 's/^role = "verifier"/&\ncount = 4/' cluster.toml
  start_ips_and_servers
  start_cluster
}

owner() { inside taps "$chainwitness" chain list --json --data-dir data | jq -rs '[.. | .verifier? // empty][0]'; }

hand_over() {
  [[ -n $handover ]] || return 0
  local name
  name=$(owner)
  kill -KILL "$(pgrep --parent "$supervisor" --full "run $name ")"
  sleep 2
  inside taps "$chainwitness" node drain "$(owner)" --data-dir data
  echo "killed $name; the chain is now on $(owner)"
}

other_clients() {
  (sleep 2 && hand_over) &
  local handing=$!
  fetch_and_be_refused
  wait "$handing"
  inside client traceroute -n -q 1 -N 1 "$server" | tee traceroute.log
  inside firewall ping -nq -c 1 -W 1 169.254.9.9 >/dev/null || true # It asks its neighbours by ARP.
}

check_honest_chain() {
  await "a verdict on every packet" all_judged
  report_coverage
  echo "by policy: $(sum policy_changes) changed, $(sum policy_drops) dropped, $(sum policy_sends) sent"
  for port in 7201 7211 7221; do
    echo "the witness on port $port sent $(witness_bytes $port) bytes for $(entered) packets"
  done
  expect "findings" "$(verdicts '[.[].findings[]?]')" '[]'
  expect "blocks of unknown contents" "$(verdicts 'map(select(.contents == "unknown")) | length')" 0
  expect "hops that answered traceroute" "$(grep -c ' ms' traceroute.log)" 5
  (($(sum policy_changes) > $(entered) * 9 / 10)) || die "too few packets are counted as translated"
  (($(sum policy_drops) >= 3 * rejected && $(sum policy_sends) >= rejected)) || die "rejections are not counted"
  (($(forwarded bridge) > 0 && $(forwarded bridge2) > 0)) || die "one instance of the bridge got nothing"
}

check_tampering() {
  inside taps nft -f "$here/tamper.nft"
  inside firewall nft 'table ip tamper { chain forward { type filter hook forward priority 1;
    udp dport 6096 @th,64,8 set 0x21; }; }'
  inside ips nft 'table ip tamper { chain forward { type filter hook forward priority 1;
    udp dport 6097 ip id set 7; }; }'
  for port in 6091 6092 6093 6094 6095 6096 6097; do
    send $port "hello $port"
    if ((port == 6093)); then hand_over; fi
    sleep 0.6
  done
  inside edge ip link add name forged up type vxlan id 100 remote 10.200.1.1 dstport 4803
  inside edge ip neighbour add 169.254.0.1 lladdr 02:00:00:00:00:01 dev forged
  inside edge ip route add 198.51.100.10 via 169.254.0.1 dev forged onlink table 100
  inside client bash -c 'echo forged >/dev/udp/198.51.100.10/6098'
  await "the forged packet's verdict" has_found 6098
  await "a verdict on every packet" all_judged
  inside taps "$chainwitness" observe office --verdict tampered --data-dir data | cut -c 1-330
  expect "a drop" "$(found 6091)" "drop firewall>ips"
  expect "a payload byte, on the link" "$(found 6092)" "modify firewall>ips"
  expect "the IP id, on the link" "$(found 6093)" "modify firewall>ips"
  expect "the port, on the link" "$(found 6094)" "drop firewall>ips"
  expect "a way around" "$(found 6095)" "reroute ips"
  expect "a payload byte, in the firewall" "$(found 6096)" "modify firewall"
  expect "the IP id, in the IPS" "$(found 6097)" "modify ips normalize"
  expect "a forged packet" "$(found 6098)" "inject firewall>ips"
}

start_everything
run_clients other_clients
check_honest_chain
check_tampering
echo "PASSED"
