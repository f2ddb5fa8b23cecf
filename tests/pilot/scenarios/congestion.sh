#!/usr/bin/env bash
# The tenant's own TCP fills a shaper. That is congestion, and a drop on the same link afterwards is not.
# shellcheck source=tests/pilot/provider.sh
source "$(dirname "$0")/../provider.sh"

# shellcheck disable=SC2119
build_provider
# Two packets exceed its burst, so it cuts every merged frame, and counts each packet that it drops.
inside s2 tc qdisc add dev vx0 root tbf rate 20mbit burst 1600 latency 5ms
{
  head_of_chain && one_tagger && one_exit && the_firewall && echo 'queues = ["vx0"]'
  one_function ips s3 3 && one_function dpi s4 4
} | apply
ask client
await "a sound block" has_verdict_after "$(clock) + 4" '.verdict == "clean" or .contents == "intact"'

inside client iperf3 --client "$server" --time 3 --parallel 4 --congestion cubic >iperf.log
await "the verdicts" has_verdict_after "$(clock) + 2" '.packets > 0'
expect "a full shaper" "$(verdicts '[.[].findings[] | [.kind, .where, .congestion]] | unique')" '[["drop","fw>ips",true]]'

inside s3 nft 'add table bridge tamper; add chain bridge tamper in { type filter hook prerouting priority filter; }
  add rule bridge tamper in udp dport 6090 drop'
inside client bash -c "echo secret >/dev/udp/$server/6090"
await "the aimed drop" has_verdict_after 0 'any(.findings[]; .congestion | not)'
expect "the deed" "$(verdicts '[.[].findings[] | select(.congestion | not) | [.kind, .where, .dest_port]]')" '[["drop","fw>ips",6090]]'
expect "the incidents" "$(cw incidents --type drop,congestion --json | jq -cs 'map([.type, .severity]) | unique')" \
  '[["congestion","minor"],["drop","info"]]'

# With this burst it drops merged frames whole, and counts each once. No more may be called congestion than it counted.
drops() { verdicts "[.[].findings[] | select($1).packets] | add"; }
counted() { inside s2 tc -s -j qdisc show dev vx0 root | jq '.[0].drops'; }
explained=$(drops .congestion)
inside s2 tc qdisc del dev vx0 root
inside s2 tc qdisc add dev vx0 root tbf rate 20mbit burst 64k latency 5ms
inside client iperf3 --client "$server" --time 3 --parallel 4 --congestion cubic >iperf.log
await "the verdicts" has_verdict_after "$(clock) + 2" '.packets > 0'
expect "whole frames" "$(verdicts '[.[].findings[] | [.kind, .where]] | unique')" '[["drop","fw>ips"]]'
explained=$(($(drops .congestion) - explained))
((explained > 0 && explained <= $(counted))) || die "$explained drops are called congestion, and $(counted) were counted"
echo "ok: of whole frames, $(counted) were counted, $explained explained, and $(($(drops '.congestion | not') - 1)) not"
