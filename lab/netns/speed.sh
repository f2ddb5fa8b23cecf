#!/usr/bin/env bash
# Measures what taps in the kernel cost real clients, with default offloads: the same path untapped and tapped, in turns.
# Usage: lab/netns/speed.sh [CHAINWITNESS [ROUNDS]]. Prints a line of JSON for each client in each turn.
set -euo pipefail
# shellcheck source=lab/netns/common.sh
source "$(dirname "$(realpath "$0")")/common.sh"

seconds=4

tcp() {
  inside client iperf3 --client "$server" --time $seconds --json "$@" |
    jq -c '{mbit_s: (.end.sum_received.bits_per_second / 1e6 | round)}'
}

client_tcp_1() { tcp; }
client_tcp_16() { tcp --parallel 16; }
client_tcp_1g() { tcp --bitrate 1G; }
client_ping() {
  inside client ping -n -i 0.02 -w $seconds "$server" | sed -n 's/.*time=\(.*\) ms.*/\1/p' |
    jq -sc 'sort | {p50_ms: .[length * 0.5 | floor], p99_ms: .[length * 0.99 | floor]}'
}

# judged FROM TO: the packets of that time, by what became of them.
judged() {
  verdicts "map(select(.first_time >= \"$1\" and .first_time < \"$2\")) | group_by(.reason // .verdict)
            | {packets: map({(.[0].reason // .[0].verdict): map(.packets) | add}) | add}"
}

measure() {
  local from to result
  for name in ping tcp_1g tcp_1 tcp_16; do
    from=$(now)
    result=$("client_$name")
    to=$(now)
    if [[ $1 == tapped ]]; then
      await "the verdicts" is_current_after "$to"
      result+=$(judged "$from" "$to")
    fi
    jq -sc --arg path "$1" --arg client $name '{$path, $client} + add' <<<"$result"
  done
}

is_current_after() {
  inside client ping -nq -c 1 "$server" && read_verdicts && (($(packets ".first_time > \"$1\"") > 0))
}

# Its firewall only filters, so no function needs a permission.
"$here/network.sh" watched "$prefix"
inside firewall nft delete table inet firewall
inside firewall nft -f "$here/firewall.nft"
inside firewall nft insert rule inet firewall forward icmp type echo-request accept
sed '/^allow/d' "$here/watched.toml" >cluster.toml
start_ips_and_servers --merged

for ((round = 0; round < ${2:-3}; ++round)); do
  measure untapped
  start_cluster
  await_kernel_taps
  measure tapped
  kill "$supervisor"
  wait "$supervisor"
  unset 'started[-1]'
  rm -r data
done
