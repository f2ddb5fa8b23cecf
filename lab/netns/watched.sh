#!/usr/bin/env bash
# Proves taps in the kernel on real functions, with real clients and default offloads: an nftables firewall with NAT,
# a program on netfilter's queue, and two routers behind ECMP. Then it troubles the taps, and then it tampers.
# Usage: lab/netns/watched.sh [CHAINWITNESS]. Exits 77 without the privilege.
set -euo pipefail
# shellcheck source=lab/netns/common.sh
source "$(dirname "$(realpath "$0")")/common.sh"

declare -A metrics_port=([witness-1]=7201 [witness-2]=7204 [witness-3]=7207 [exit]=7301)
taps=("${!metrics_port[@]}")

forwarded() { inside "$1" cat /sys/class/net/to-taps/statistics/tx_packets; }
healthy() { inside taps curl -sf "10.200.1.1:${metrics_port[$1]}/healthz"; }
pid_of() { pgrep --parent "$supervisor" --full "run $1 "; }
signal() { for tap in "${@:2}"; do kill "-$1" "$(pid_of "$tap")"; done; }
pings() { inside client ping -nq -c "$1" -i 0.002 -w 60 "$server" >client-ping.log; }
unanswered() { inside client nstat -asz IcmpOutEchos IcmpInEchoReps | awk '/Out/ { n += $2 } /In/ { n -= $2 } END { print n }'; }
findings() { verdicts '[.[].findings[]?]'; }

# The verdicts that count: all, unless the tagger has passed packets on unlogged.
judged() {
  if (($(metric 7101 chainwitness_tap_unlogged_total) > 0)); then
    echo '.where != "tagger"'
  else
    echo true
  fi
}

start_everything() {
  "$here/network.sh" watched "$prefix"
  cp "$here/watched.toml" cluster.toml
  start_cluster
  await_kernel_taps
  start_ips_and_servers --merged
  for tap in "${taps[@]}"; do await "$tap" healthy "$tap"; done
  await "a block that is whole" is_whole_after "$(now)"
}

# It sends traffic until that has been judged to have crossed the chain unharmed.
is_whole_after() {
  pings 200 && read_verdicts &&
    (($(packets ".first_time >= \"$1\" and (.verdict == \"clean\" or .contents == \"intact\")") > 0))
}

check_honest_chain() {
  local start
  start=$(now)
  run_clients fetch_and_be_refused
  await "a verdict on every packet" all_judged
  report_coverage
  expect "findings" "$(findings)" '[]'
  expect "packets of unknown contents" "$(packets ".first_time >= \"$start\" and .contents == \"unknown\" and $(judged)")" 0
  local unknown
  unknown=$(packets ".first_time >= \"$start\" and .contents == \"unknown\"")
  (($(sum policy_drops) + unknown >= 3 * rejected && $(sum policy_sends) + unknown >= rejected)) ||
    die "rejections are not counted"
  (($(forwarded router1) > 100 && $(forwarded router2) > 100)) || die "one router got next to nothing"
}

# check_trouble NAME REASON COMMAND: the packets that it sends all pass, and their blocks are unverifiable for that reason.
# The command sets `from` and `to` around them, and `unlogged` to the tagger's count before them.
# A tagger that is short of CPU may shed the chain meanwhile, and then puts them in no block.
check_trouble() {
  "${@:3}"
  for tap in "${taps[@]}"; do await "$tap" healthy "$tap"; done
  unlogged=$(($(metric 7101 chainwitness_tap_unlogged_total) - unlogged))
  await "a block that is whole after $1" is_whole_after "$(now)"
  await "a verdict on every packet" all_judged
  expect "findings after $1" "$(findings)" '[]'
  expect "verdicts during $1" \
    "$(verdicts "map(select(.first_time <= \"$to\" and .last_time >= \"$from\" and .packets > 0 and $(judged))
                     | .reason) | unique - [\"$2\"]")" '[]'
  if [[ $(verdicts "any(.where == \"tagger\" and .first_time <= \"$to\" and .last_time >= \"$from\")") == false ]]; then
    unlogged=0
  fi
  (($(packets ".last_time >= \"$from\" and .contents == \"unknown\"") + unlogged >= 600)) ||
    die "the pings of $1 have no verdict"
}

send_through() {
  local before
  before=$(unanswered)
  unlogged=$(metric 7101 chainwitness_tap_unlogged_total)
  from=$(now)
  pings 300
  await "an answer to every ping" has_lost_at_most "$before"
  to=$(now)
}

has_lost_at_most() { (($(unanswered) <= $1)); }

# The supervisor is stopped, so that the taps stay dead.
kill_taps() {
  kill -STOP "$supervisor"
  signal KILL "$@"
  send_through
  kill -CONT "$supervisor"
}

# A faster transfer may make the other taps' rings grow, and then they would not overflow in their turn.
overflow() {
  signal STOP "$1"
  inside client iperf3 --client "$server" --bytes 64M --bitrate 150M >client-overflow.log
  send_through
  signal CONT "$1"
  await "$1 to count what it missed" has_missed "$1"
}

has_missed() { (($(metric "${metrics_port[$1]}" chainwitness_tap_unlogged_total) >= 600)); }

# The witness is paused, so it learns of the new interface only after packets have crossed it.
replug() {
  inside ips ip route replace default via 10.200.1.5
  inside taps ip link delete to-router2
  signal STOP witness-3
  "$here/network.sh" replug "$prefix"
  inside ips ip route replace default via 10.200.1.6
  send_through
  signal CONT witness-3
}

# The ring keeps what passes, with its true times, so a pause costs nothing but time.
check_pause() {
  signal STOP "${taps[@]}"
  send_through
  signal CONT "${taps[@]}"
  await "a verdict on every packet" all_judged
  expect "findings after a pause" "$(findings)" '[]'
  expect "packets of unknown contents" "$(packets ".last_time >= \"$from\" and .contents == \"unknown\" and $(judged)")" 0
}

check_tampering() {
  inside taps nft -f "$here/watched-tamper.nft"
  inside router2 nft 'table ip tamper { chain forward { type filter hook forward priority 1;
    udp dport 6094 drop; udp dport 6095 @th,64,8 set 0x21; }; }'
  # As if the switch had answered the firewall's ARP request with an address that the IPS does not have.
  inside taps bridge fdb add 02:00:00:00:01:09 dev to-ips master static
  inside firewall ip neighbour add 10.200.1.9 lladdr 02:00:00:00:01:09 dev to-taps
  inside firewall ip route add default via 10.200.1.9 table 9
  inside firewall ip rule add ipproto udp dport 6096 table 9
  for port in 6091 6092 6093 6094 6095; do
    provoke $port
    await "the verdict on port $port" is_told $port
  done
  expect "unchecked packets so far" "$(unchecked)" 0
  provoke 6096
  await "the doubt about a misaddressed packet" is_doubted
  inside taps ip address add "$client" dev lo
  inside taps ip route add 198.51.100.10 via 10.200.1.2 src "$client"
  inside taps bash -c 'echo forged >/dev/udp/198.51.100.10/6098'
  await "the forged packet's verdict" has_found 6098
  inside taps "$chainwitness" observe office --verdict tampered --data-dir data | cut -c 1-330
  expect "a drop" "$(found 6091)" "drop firewall>ips"
  expect "a payload byte" "$(found 6092)" "modify firewall>ips"
  expect "a way around" "$(found 6093)" "reroute router"
  expect "a drop in a router" "$(found 6094)" "drop router"
  expect "a payload byte, in a router" "$(found 6095)" "modify router"
  expect "a false answer to ARP, or a stale entry" "$(found 6096)" ""
  expect "a forged packet" "$(found 6098)" "inject router>exit"
}

unchecked() { packets '.reason == "unchecked_change" and .where == "firewall"'; }
is_doubted() { pings 300 && read_verdicts && (($(unchecked) > 0)); }

provoke() { send "$1" "hello $1"; }

# Pings follow, so that the loss is soon known.
is_told() { pings 300 && has_found "$1"; }

start_everything
check_honest_chain
check_pause
check_trouble "a witness's death" tap_blind kill_taps witness-2
check_trouble "the death of all" tap_blind kill_taps "${taps[@]}"
check_trouble "a witness's overflow" tap_overflow overflow witness-3
check_trouble "the firewall's witness's overflow" tap_overflow overflow witness-1
check_trouble "the exit's overflow" tap_overflow overflow exit
check_trouble "a new interface" tap_blind replug
check_tampering
echo "PASSED"
