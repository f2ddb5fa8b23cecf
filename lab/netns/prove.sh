#!/usr/bin/env bash
# Proves a witness around an unmodified nftables firewall, with the kernel's VXLAN and real clients.
# Usage: lab/netns/prove.sh [CHAINWITNESS]. Exits 77 if it may not make network namespaces.
set -euo pipefail

here=$(dirname "$(realpath "$0")")
chainwitness=$(realpath "${1:-$here/../../build/chainwitness}")
prefix=cw$$
server=198.51.100.2
blocked_port=2323
forbidden=25 # Packets to that port, sent once through the firewall and once around it.

if ! unshare --net --mount true 2>/dev/null; then
  echo "SKIPPED: making network namespaces needs root"
  exit 77
fi

work=$(mktemp -d)
started=()
clean_up() {
  local status=$?
  if ((status != 0)); then tail -n 15 "$work"/*.log >&2; fi
  if ((${#started[@]} > 0)); then kill "${started[@]}" 2>/dev/null || true; fi
  wait
  "$here/network.sh" down "$prefix"
  rm -rf "$work"
}
trap clean_up EXIT
cd "$work"

inside() { ip netns exec "$prefix-$1" "${@:2}"; }

# start NAMESPACE PROGRAM...
start() {
  ip netns exec "$prefix-$1" "${@:2}" >"$1-$(basename "$2").log" 2>&1 </dev/null &
  started+=($!)
}

die() {
  echo "FAILED: $*" >&2
  exit 1
}

# await WHAT COMMAND...
await() {
  local deadline=$((SECONDS + 60))
  until "${@:2}" >await.log 2>&1; do
    ((SECONDS < deadline)) || die "waited a minute for $1"
    sleep 0.2
  done
}

# expect WHAT FOUND WANTED
expect() {
  [[ $2 == "$3" ]] || die "$1: found $2, expected $3"
  echo "ok: $1: $2"
}

listening() { [[ -n $(inside server ss -Hlntu "sport = :$1") ]]; }
metric() { inside taps curl -s "10.200.1.1:$1/metrics" | awk -v name="$2" '$1 == name { print $2 }'; }
entered() { metric 7101 chainwitness_tap_packets_total; }
refused() { metric 7201 'chainwitness_tap_ignored_total{cause="not_from_function"}'; }
counted() { inside "$1" nft -j list counters | jq '[.nftables[].counter.packets // 0] | add'; }
verdicts() { jq -cs "$1" verdicts.json; }
packets() { verdicts "map(select($1).packets) | add // 0"; }

read_verdicts() {
  inside taps "$chainwitness" observe office --all --json --data-dir data \
    --token-file data/tenants/acme.token >verdicts.json
}

all_judged() { read_verdicts && (($(packets true) == $(entered))); }
chain_is_current() { [[ $(inside taps "$chainwitness" observe office --data-dir data 2>&1) == *current:* ]]; }

reaches() { (($("${@:2}") == $1)); }

send_forbidden() {
  for ((i = 0; i < forbidden; ++i)); do
    inside client bash -c "echo $i >/dev/udp/$server/$blocked_port"
  done
}

start_everything() {
  "$here/network.sh" up "$prefix"
  cp "$here/cluster.toml" .
  start taps "$chainwitness" up cluster.toml
  start server dnsmasq --keep-in-foreground --conf-file=/dev/null --pid-file= --no-resolv --no-hosts \
    --address=/example/203.0.113.1
  start server sipp -sn uas -i "$server" -mi "$server" -rtp_echo -nostdin
  start server iperf3 --server
  for port in 53 5060 5201; do await "the server's port $port" listening "$port"; done
  # The server counts what should never reach it, and does not answer.
  inside server nft "table ip watch { counter leaked {}; chain input { type filter hook input priority 0;
    udp dport $blocked_port counter name leaked drop; }; }"
  await "the cluster" chain_is_current
}

run_clients() {
  local clients=()
  inside client dnsperf -s "$server" -d queries -l 9 -Q 500 -c 20 >client-dnsperf.log 2>&1 &
  clients+=($!)
  ln -s /usr/share/sip-tester pcap # The calls play the recordings that come with sipp.
  inside client sipp -sn uac_pcap "$server" -i 192.0.2.2 -mi 192.0.2.2 -m 3 -timeout 60s -timeout_error \
    -nostdin >client-sipp.log 2>&1 &
  clients+=($!)
  inside client iperf3 --client "$server" --time 8 --bitrate 20M --bidir >client-iperf3.log 2>&1 &
  clients+=($!)
  send_forbidden
  for client in "${clients[@]}"; do wait "$client" || die "a client failed"; done
  grep -h -E 'Queries (completed|lost)|Successful call|receiver' client-*.log
}

check_honest_chain() {
  await "a verdict on every packet" all_judged
  local clean
  clean=$(packets '.verdict == "clean"')
  echo "$clean of $(entered) packets are in clean blocks; the rest:" \
    "$(verdicts 'map(select(.reason)) | group_by(.reason) | map({(.[0].reason): map(.packets) | add}) | add')"
  ((clean > 0)) || die "no block is clean"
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
  inside taps "$chainwitness" chain remove-function office firewall --data-dir data
  await "the witness to leave the chain" reaches 0 metric 7201 chainwitness_chains
  send_forbidden
  await "every packet at the server" reaches $((2 * forbidden)) counted server
  echo "ok: packets pass once the firewall is removed"
}

seq -f 'host%g.example A' 1000 >queries
start_everything
run_clients
check_honest_chain
check_forged_return
check_bypass
check_removal
echo "PASSED"
