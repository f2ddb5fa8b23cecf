# shellcheck shell=bash
# What the scripts beside it and those of tests/pilot share. It makes a folder to work in, and cleans up at the end.

here=$(dirname "$(realpath "${BASH_SOURCE[0]}")")
chainwitness=$(realpath "${1:-$here/../../build/chainwitness}")
prefix=cw$$
client=192.0.2.2
server=198.51.100.2
rejected=20 # Of each kind.

if ! unshare --net --mount true 2>/dev/null; then
  echo "SKIPPED: making network namespaces needs root"
  exit 77
fi

work=$(mktemp -d)
started=()
clean_up() {
  local status=$?
  if ((status != 0)); then tail -n 15 "$work"/*.{log,json} >&2 || true; fi
  if ((${#started[@]} > 0)); then
    kill "${started[@]}" 2>/dev/null || true
    kill -CONT "${started[@]}" 2>/dev/null || true
  fi
  wait
  "$here/network.sh" down "$prefix"
  rm -rf "$work"
}
trap clean_up EXIT
cd "$work" || exit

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

now() { date --utc +%FT%T.%6NZ; }
listening() { [[ -n $(inside server ss -Hlntu "sport = :$1") ]]; }
metric() { inside taps curl -s "10.200.1.1:$1/metrics" | awk -v name="$2" '$1 == name { print $2 }'; }
entered() { metric 7101 chainwitness_tap_packets_total; }
verdicts() { jq -cs "$1" verdicts.json; }
packets() { verdicts "map(select($1).packets) | add // 0"; }
send() { inside client bash -c "echo $2 >/dev/udp/$server/$1"; }
sum() { verdicts "map(.$1 // 0) | add"; }

read_verdicts() {
  inside taps "$chainwitness" observe office --all --json --data-dir data \
    --token-file data/tenants/acme.token >verdicts.json
}

all_judged() { read_verdicts && (($(packets '.flow | endswith("-1") | not') == $(entered))); }
chain_is_current() { [[ $(inside taps "$chainwitness" observe office --data-dir data 2>&1) == *current:* ]]; }

# found PORT: what was found about the client's packets to that port.
found() {
  verdicts "[.[].findings[]? | select(.dest_port == $1 and .src_ip == \"$client\")
             | [.kind, .where, .explained_by[]?] | join(\" \")] | unique | join(\", \")" | tr -d '"'
}

has_found() { read_verdicts && [[ -n $(found "$1") ]]; }

start_cluster() { start_cluster_with --separate-taps; }

start_cluster_with() {
  start taps "$chainwitness" up cluster.toml "$@"
  # shellcheck disable=SC2034
  supervisor=$!
  await "the cluster" chain_is_current
}

# Ends the script if the taps may not load their programs.
await_kernel_taps() {
  await "the exit to load its program" watches_or_may_not
  if grep -q CAP_BPF await.log; then
    echo "SKIPPED: $(cat await.log)"
    exit 77
  fi
}

watches_or_may_not() { inside taps curl -s 10.200.1.1:7301/healthz | grep -E '^ok|CAP_BPF'; }

start_servers() {
  start server dnsmasq --keep-in-foreground --conf-file=/dev/null --pid-file= --no-resolv --no-hosts \
    --address=/example/203.0.113.1
  start server sipp -sn uas -i "$server" -mi "$server" -rtp_echo -nostdin
  start server iperf3 --server
  for port in 53 5060 5201; do await "the server's port $port" listening "$port"; done
}

# start_ips [--merged]
start_ips() {
  cc -O2 -o queue "$here/queue.c" -lnetfilter_queue -lnfnetlink
  start ips ./queue "$@"
  inside ips iptables -A FORWARD -j NFQUEUE --queue-num 0
}

# shellcheck disable=SC2120
start_ips_and_servers() {
  start_ips "$@"
  head -c 100000 /dev/urandom >page
  start server python3 -c 'import http.server as h, socketserver as s
s.ThreadingTCPServer(("", 80), h.SimpleHTTPRequestHandler).serve_forever()'
  start_servers
  await "the server's port 80" listening 80
}

fetch_and_be_refused() {
  for ((i = 0; i < rejected; ++i)); do
    inside client curl -sf --noproxy '*' -o fetched "http://$server/page"
    cmp page fetched
    if inside client curl -s --noproxy '*' --max-time 5 "http://$server:23"; then return 1; fi
    send 2323 "refused $i"
    send 6090 "ATTACK $i"
    inside client ping -nq -c 1 -w 30 -s 4000 "198.51.100.$((10 + i))" >/dev/null
  done
}

# run_clients COMMAND: that runs beside them.
run_clients() {
  local each clients=()
  seq -f 'host%g.example A' 1000 >queries
  inside client dnsperf -s "$server" -d queries -l 9 -Q 500 -c 20 >client-dnsperf.log 2>&1 &
  clients+=($!)
  ln -sfn /usr/share/sip-tester pcap # The calls play the recordings that come with sipp.
  inside client sipp -sn uac_pcap "$server" -i 192.0.2.2 -mi 192.0.2.2 -m 3 -timeout 60s -timeout_error \
    -nostdin >client-sipp.log 2>&1 &
  clients+=($!)
  inside client iperf3 --client "$server" --time 8 --bitrate 20M --bidir >client-iperf3.log 2>&1 &
  clients+=($!)
  "$1"
  for each in "${clients[@]}"; do wait "$each" || die "a client failed"; done
  grep -h -E 'Queries (completed|lost)|Successful call|receiver' client-*.log
}

# Whether the last queries' delay varied by more than the 3 ms for which a tagger may hold a packet.
path_was_rough() { awk '/Latency StdDev/ { exit $4 <= 0.003 }' client-dnsperf.log; }

# Fails unless a block is clean. No timing can be read on a starved machine, so there the clients run again.
report_coverage() {
  local clean deadline=$((SECONDS + 120))
  while (($(packets '.verdict == "clean"') == 0 && SECONDS < deadline)) && path_was_rough; do
    run_clients true
    await "a verdict on every packet" all_judged
  done
  clean=$(packets '.verdict == "clean"')
  echo "$clean of $(entered) packets are in clean blocks; the rest:" \
    "$(verdicts 'map(select(.reason)) | group_by(.reason) | map({(.[0].reason): map(.packets) | add}) | add')"
  # A block needs the packets after it, so those just before the clients fell silent cannot be clean.
  # shellcheck disable=SC2016
  echo "of those that 2 s of busy traffic followed: $(verdicts 'def at: .last_time | sub("\\..*"; "Z") | fromdate;
    (map(select(.packets > 100) | at) | max) as $end_ | map(select(at < $end_ - 2))
    | "\(map(select(.verdict == "clean").packets) | add) of \(map(.packets) | add)"')"
  ((clean > 0)) || die "no block is clean"
}
