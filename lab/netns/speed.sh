#!/usr/bin/env bash
# Measures what taps in the kernel cost real clients, with default offloads: the same path untapped and tapped, in turns.
# Usage: lab/netns/speed.sh [CHAINWITNESS [ROUNDS [OTHER_BUILD...]]]. It wants ten cores; with fewer, some share one.
# Prints a line of JSON for each client in each turn. The last line compares each turn with its round's untapped one, by
# medians. A `rate` is in Mbit/s for TCP, and in packets/s for UDP. `packets` are by verdict or reason; `uncounted`
# ones passed the tagger and are in no verdict's count, as when their chain is shed. `rss_mb` is the most that the
# five taps' processes have had in memory, with their rings.
#
#   LAYOUT    spread: each function has its own core, so each core passes two points, as a real server does.
#             one: there is no queue program, so the sender's core passes all eight.
#   ALLOW=1   The firewall translates, with nat, normalize and reject.
#   CARRIER=1 A second chain, of 400 pings a second, shares the tagger and the exit.
#   TRAILER=1 Each round also has a turn with a keyed trailer on each packet, at the taps' points (trailer.bpf.cc).
#   CLIENTS   Of ping, dns, udp_64, tcp_1, tcp_file (by sendfile), tcp_16, tcp_1g, tcp_2g and tcp_5g. Each runs for SECONDS_EACH.
#             The first that is faster than 1 Gbit/s makes the rings grow.
#   KEEP      An absolute path, under which each turn leaves its verdicts and its logs.
# shellcheck disable=SC2016
set -euo pipefail
others=()
for each in "${@:3}"; do others+=("$(realpath "$each")"); done
# shellcheck source=lab/netns/common.sh
source "$(dirname "$(realpath "$0")")/common.sh"

builds=("$chainwitness" "${others[@]}")
layout=${LAYOUT:-spread}
seconds=${SECONDS_EACH:-4}
read -ra cores < <(python3 -c 'import os; print(*(sorted(os.sched_getaffinity(0)) * 10)[:10])')
client_core=${cores[0]} firewall_core=${cores[1]} ips_core=${cores[2]} router_core=${cores[3]} server_core=${cores[4]}

move_to() { taskset -pc "$(IFS=, && echo "$*")" $$ >/dev/null; }

steer() {
  local mask word
  mask=$(printf %x $((1 << $2 % 32)))
  for ((word = 0; word < $2 / 32; ++word)); do mask+=,00000000; done
  inside "$1" sh -c "echo $mask >/sys/class/net/to-taps/queues/rx-0/rps_cpus"
}

# Its ends are in the namespaces of the client and the server.
add_carrier() {
  local end names=('' client server)
  inside taps ip link add name side up type bridge mcast_snooping 0
  for end in 1 2; do
    inside taps ip link add name "side$end" up master side type veth \
      peer name side netns "$prefix-${names[end]}" address "02:00:00:00:02:0$end"
    inside "${names[end]}" sh -c "ip address add 10.201.0.$end/24 dev side && ip link set dev side up &&
      ip neighbour add 10.201.0.$((3 - end)) lladdr 02:00:00:00:02:0$((3 - end)) dev side"
  done
  printf '%s\n' '[[chain]]' 'tenant = "acme"' 'name = "side"' 'vni = 101' 'tagger = "tagger"' \
    'tagger_at = ["side1:rx"]' 'exit = "exit"' 'exit_at = ["side2:tx"]' >>cluster.toml
  start client python3 -c 'import random, socket, struct, time
line = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_ICMP)
for number in range(1 << 22):
    time.sleep(random.expovariate(420))
    high, low = divmod(number, 1 << 15)
    line.sendto(struct.pack("!4H", 0x800, 0xF7FF - high - low, high, low), ("10.201.0.2", 0))'
}

# The edge must cut merged frames, since each packet needs its own.
measure_with_trailers() {
  local port ports=(edge firewall ips router1 router2) flags
  mapfile -t flags <"$here/../../src/kernel/programs/compile_flags.txt"
  clang++-19 "${flags[@]}" -g0 -I"$here/../../src" -c "$here/trailer.bpf.cc" -o trailer.o
  inside edge ethtool -K to-taps tso off >/dev/null
  for port in "${ports[@]}"; do
    inside taps tc filter add dev "to-$port" ingress priority 9 bpf direct-action object trailer.o section seal
    inside taps tc filter add dev "to-$port" egress priority 9 bpf direct-action object trailer.o section check
  done
  measure trailer
  for port in "${ports[@]}"; do
    inside taps tc filter delete dev "to-$port" ingress priority 9
    inside taps tc filter delete dev "to-$port" egress priority 9
  done
  inside edge ethtool -K to-taps tso on >/dev/null
}

as_client() { inside client taskset -c "$client_core" timeout $((seconds + 20)) "$@"; }
percentiles() { jq -sc 'sort | {p50_us: .[length * 0.5 | floor], p99_us: .[length * 0.99 | floor]} | map_values(round)'; }

tcp() {
  as_client iperf3 --client "$server" --time "$seconds" --json "$@" |
    jq -c '{rate: (.end.sum_received.bits_per_second / 1e6 | round)}'
}

client_tcp_1() { tcp; }
client_tcp_file() { tcp --zerocopy; }
client_tcp_16() { tcp --parallel 16; }
client_tcp_1g() { tcp --bitrate 1G; }
client_tcp_2g() { tcp --bitrate 2G; }
client_tcp_5g() { tcp --bitrate 5G; }
client_udp_64() { ./flood "$seconds" "/run/netns/$prefix-client" "$client_core" "/run/netns/$prefix-server" "$server_core"; }
client_ping() { as_client ping -n -i 0.01 -w "$seconds" "$server" | sed -n 's/.*time=\(.*\) ms.*/\1e3/p' | percentiles; }
client_dns() {
  as_client dnsperf -s "$server" -d queries -l "$seconds" -Q 2000 -c 20 -v |
    awk '/^> NOERROR/ { print $NF * 1e6 }' | percentiles
}

# In core-seconds, from some fixed moment. The kernel measures idle time exactly.
busy_time() {
  awk -v cores=" ${cores[*]} " -v now="$EPOCHREALTIME" \
    '/^cpu[0-9]/ && index(cores, " " substr($1, 4) " ") { busy += now - ($5 + $6) / 100 } END { printf "%.3f", busy }' /proc/stat
}

has_taps() { [[ $1 != untapped && $1 != trailer ]]; }

taps_rss_mb() {
  local pid
  for pid in $(ip netns pids "$prefix-taps"); do
    if grep -qs bpf-map "/proc/$pid/maps"; then cat "/proc/$pid/status"; fi
  done | awk '$1 == "VmHWM:" { kb += $2 } END { printf "%d", kb * 1024 / 1e6 }'
}

# The readings that are taken before and after a client.
readings() {
  local packets=0 held=0 carriers=0
  if has_taps "$1"; then
    if [[ ${CARRIER:-0} == 1 ]]; then carriers=$(inside taps cat /sys/class/net/side1/statistics/rx_packets); fi
    packets=$(jq -n "$(entered) + $(metric 7101 chainwitness_tap_unlogged_total) - $carriers")
    held=$(metric 7101 chainwitness_tap_delayed_total)
  fi
  echo "{\"time\": \"$(now)\", \"busy\": $(busy_time), \"packets\": $packets, \"held\": $held, \"rss\": $(taps_rss_mb)}"
}

is_judged_past() { read_verdicts && (($(packets ".first_time > \"$1\"") > 0)); }

# Until then a block may be open that began before some tap did.
has_been_clean() { read_verdicts && (($(packets '.verdict == "clean"') > 0)); }

measure() {
  local name
  for name in ${CLIENTS:-ping dns udp_64 tcp_1 tcp_16}; do
    if has_taps "$1"; then sleep 1.1; fi # So that no block has two clients' packets.
    { readings "$1" && "client_$name" && readings "$1"; } |
      jq -sc --argjson round "$round" --arg path "$1" --arg client "$name" --argjson seconds "$seconds" '
        {$round, $path, $client, from: .[0].time, to: .[2].time, cores: ((.[2].busy - .[0].busy) / $seconds)} + .[1]
        + if $path == "untapped" or $path == "trailer" then {} else (.[2].packets - .[0].packets) as $sent
          | {$sent, held: ((.[2].held - .[0].held) / $sent), rss_mb: .[2].rss} end'
  done >turn.json
  : >verdicts.json
  if has_taps "$1"; then await "the verdicts" is_judged_past "$(now)"; fi
  jq -c --slurpfile verdicts verdicts.json '. as $run | del(.from, .to) + if .held == null then {} else
    [$verdicts[] | select(.last_time >= $run.from and .first_time < $run.to)] | group_by(.reason // .verdict)
    | map({(.[0].reason // .[0].verdict): map(.packets) | add}) | add
    | if $run.sent > add then .uncounted = $run.sent - add else . end | {packets: ., clean: ((.clean // 0) / add)} end
    | map_values(if type == "number" then . * 1e4 | round / 1e4 else . end)' turn.json | tee -a all.json
}

# Up to release 0.4.0, each tap always has its own process.
start_build() {
  if [[ $("$chainwitness" up --help) == *--separate-taps* ]]; then start_cluster; else start_cluster_with; fi
}

keep_in() {
  mkdir -p "$1"
  find . \( -name '*.log' -o -name turn.json -o -name verdicts.json \) -exec cp -t "$1" --backup=numbered {} +
}

"$here/network.sh" watched "$prefix"
cp "$here/watched.toml" cluster.toml
if [[ ${ALLOW:-0} == 0 ]]; then
  inside firewall nft delete table inet firewall
  inside firewall nft -f "$here/firewall.nft"
  inside firewall nft insert rule inet firewall forward icmp type echo-request accept
  sed -i '/^allow/d' cluster.toml
fi
inside firewall nft insert rule inet firewall forward udp dport 5201 accept
cc -O2 -pthread -o flood "$here/flood.c"
seq -f 'host%g.example A' 1000 >queries
if [[ $layout == spread ]]; then
  move_to "$ips_core"
  start_ips --merged
  steer firewall "$firewall_core"
  for each in router1 router2; do steer $each "$router_core"; done
fi
move_to "$server_core"
start_servers
start client ping -nq -i 0.05 "$server" # So that the chain never falls silent.
move_to "${cores[@]:5}"
if [[ ${CARRIER:-0} == 1 ]]; then add_carrier; fi

for ((round = 0; round < ${2:-3}; ++round)); do
  measure untapped
  if [[ ${TRAILER:-0} == 1 ]]; then measure_with_trailers; fi
  for build in "${!builds[@]}"; do
    chainwitness=${builds[build]}
    start_build
    await_kernel_taps
    await "a clean block" has_been_clean
    measure "$(if ((build == 0)); then echo tapped; else echo "other$build"; fi)"
    kill "$supervisor"
    wait "$supervisor"
    unset 'started[-1]'
    if [[ -n ${KEEP:-} ]]; then keep_in "$KEEP/$round-$build"; fi
    rm -r data
  done
done

jq -sc '. as $all | [.[] | select(.path != "untapped") | . as $own
  | ($all[] | select(.path == "untapped" and .round == $own.round and .client == $own.client)) as $plain
  | {clean, held} + if .rate then {ratio: (.rate / $plain.rate * 1e3 | round / 1e3)}
    else {added_p50_us: (.p50_us - $plain.p50_us), added_p99_us: (.p99_us - $plain.p99_us)} end
  | to_entries[] | select(.value != null) | .key |= ([($own.path | select(. != "tapped")), $own.client, .] | join("_"))]
  | group_by(.key) | map({(.[0].key): (map(.value) | sort | .[length / 2 | floor])}) | add' all.json
