#!/usr/bin/env bash
# Answers cross the functions in reverse order. The firewall masquerades, resets connections and answers traceroute.
#
#     client2 - edge2 (s5) <-> fw <-> ips <-> dpi <-> edge (s1) - server
# shellcheck source=tests/pilot/provider.sh
source "$(dirname "$0")/../provider.sh"

build_provider {tagger,exit}:s5
second_edge fw
sender=client2
two_way fw s2 2 7 3
two_way ips s3 3 12 4
two_way dpi s4 4 13 1
steer edge 14
public=192.0.2.200
inside edge ip route add $public via "$(address 14)"
inside fw nft "add chain ip fw post { type nat hook postrouting priority srcnat; }
  add rule ip fw post oifname b snat to $public"
{
  head_of_chain
  cat <<TOML
taggers = [{ name = "s5", node = "tagger-s5", at = ["edge2:rx"] }, { name = "s1", node = "tagger-s1", at = ["edge:rx back"] }]
exits = [
  { name = "s1", node = "exit-s1", at = ["edge:tx mac $(mac 1)"] },
  { name = "s5", node = "exit-s5", at = ["edge2:tx back mac $(mac 7)"] },
]
TOML
  two_way_function fw s2 2 && printf 'may_drop = true\nallow = ["nat", "reject"]\n'
  two_way_function ips s3 3 && echo 'allow = ["reject", "drop icmp"]'
  two_way_function dpi s4 4
} | apply
added=$(clock)

is_refused() {
  for _ in {1..8}; do
    expect "telnet" "$(inside client2 bash -c ": </dev/tcp/$server/23" 2>&1 | grep -c 'connect: Connection refused')" 1
    expect "traceroute" "$(inside client2 ping -nc 1 -t 1 "$server" | grep -c 'Time to live exceeded')" 1
    sleep 1
  done >/dev/null
}
start_traffic
honest "both directions" is_refused
expect "the answers are allowed" "$(verdicts 'any(.policy_sends > 0) and all(.reason != "late_or_injected")')" true

# A reset that answers nothing.
forge_reset() {
  inside "$1" python3 -c "
import socket, struct
reset = struct.pack('!HHIIBBHHH', 23, 6090, $2, 1, 0x50, 0x14, 0, 0, 0)
socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_TCP).sendto(reset, ('203.0.113.2', 0))"
}
forge_reset ips 1
is_the_deed "inject ips"

# In the chain's first 33 s, one of the firewall's could be a packet that it had blocked before.
sleep "$(jq -n "[$added + 35 - now, 0] | max")"
forge_reset fw 2
await "the firewall's forgery" has_verdict_after 0 'any(.findings[]; .where != "ips")'
expect "both deeds" "$(verdicts '[.[].findings[] | [.kind, .where, .dest_port]]')" '[["inject","ips",6090],["inject","fw",6090]]'
