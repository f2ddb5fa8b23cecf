#!/usr/bin/env bash
# The firewall answers SYNs itself, and the IPS clears "don't fragment". Neither has may_send.
# shellcheck source=tests/pilot/provider.sh
source "$(dirname "$0")/../provider.sh"

# shellcheck disable=SC2119
build_provider
inside fw nft "add chain ip fw raw { type filter hook prerouting priority raw; }
  add rule ip fw raw tcp dport 80 tcp flags syn / syn,ack notrack
  add rule ip fw forward tcp dport 80 ct state invalid,untracked synproxy mss 1460 wscale 7 timestamp sack-perm"
inside fw sysctl -qw net.netfilter.nf_conntrack_tcp_loose=0
inside ips nft "add table ip scrub; add chain ip scrub forward { type filter hook forward priority filter; }
  add rule ip scrub forward ip frag-off 0x4000 ip frag-off set 0"
start server socat TCP-LISTEN:80,fork PIPE
{
  head_of_chain && one_tagger && one_exit
  one_function fw s2 2 && echo 'allow = ["normalize", "drop handshake", "send handshake"]'
  one_function ips s3 3 && echo 'allow = ["normalize"]'
  one_function dpi s4 4
} | apply

is_echoed() {
  for number in {1..10}; do
    expect "the echo" "$(echo "$number" | inside client socat -t 30 - "TCP:$server:80")" "$number"
    sleep 0.5
  done >/dev/null
}
start_traffic
honest "through the SYN proxy" is_echoed
expect "the firewall sends" "$(verdicts 'any(.policy_sends > 0)')" true

inside fw nft "add rule ip fw forward udp dport 6090 $alter"
send 6090 secret
is_the_deed "modify fw"
