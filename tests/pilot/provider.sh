# shellcheck shell=bash
# A small provider in network namespaces: servers on a routed underlay, a VXLAN segment between their bridges, and
# one bundle for each server, as docs/deploying.md says. A scenario sources this first. README.md has the layout.
set -euo pipefail

pilot=$(dirname "$(realpath "${BASH_SOURCE[0]}")")
if [[ -z ${PILOT_INSIDE:-} ]] && unshare --net --mount true 2>/dev/null; then
  PILOT_INSIDE=1 exec unshare --net --mount bash "$0" "$@"
fi
# shellcheck source=lab/netns/common.sh
source "$pilot/../../lab/netns/common.sh"
mkdir -p /run/netns && mount -t tmpfs none /run/netns
export no_proxy='*'
ip link set lo up
sysctl -qw net.ipv4.ip_forward=1

servers=(s1 s2 s3 s4 s5)
sender=client
chain=web
quiet_router=(net.ipv4.ip_forward=1 net.ipv4.fib_multipath_hash_policy=1
  net.ipv4.conf.{all,default}.{send_redirects,rp_filter}"=0")

cw() { "$chainwitness" "$@"; }
mac() { printf '02:00:00:00:64:%02x' "$1"; }
address() { echo "198.19.100.$1"; }
underlay() { echo "198.18.${1#s}.2"; }

host() {
  ip netns add "$prefix-$1"
  inside "$1" ip link set lo up
  inside "$1" sysctl -qwe net.ipv6.conf.default.disable_ipv6=1 net.bridge.bridge-nf-call-ip{,6}tables=0
}

# This namespace is the fabric. It routes between the servers, and the operator sits in it.
add_server() {
  local other
  host "$1"
  ip link add "$1" mtu 9000 up type veth peer name eth0 mtu 9000 netns "$prefix-$1"
  ip address add "198.18.${1#s}.1/24" dev "$1"
  inside "$1" ip address add "$(underlay "$1")/24" dev eth0
  inside "$1" ip link set eth0 up
  inside "$1" ip route add default via "198.18.${1#s}.1"
  inside "$1" ip link add br0 up type bridge mcast_snooping 0
  inside "$1" ip link add vx0 mtu 1500 master br0 up type vxlan id 100 local "$(underlay "$1")" dstport 4789 nolearning
  for other in "${servers[@]}"; do
    [[ $other == "$1" ]] || inside "$1" bridge fdb append 00:00:00:00:00:00 dev vx0 dst "$(underlay "$other")"
  done
}

# announce SERVER NUMBER: what an EVPN control plane would tell the other servers.
announce() {
  local other
  for other in "${servers[@]}"; do
    [[ $other == "$1" ]] && continue
    inside "$other" bridge fdb replace "$(mac "$2")" dev vx0 master static
    inside "$other" bridge fdb replace "$(mac "$2")" dev vx0 self dst "$(underlay "$1")"
  done
}

# add_arm GUEST ARM PORT SERVER NUMBER [FLAG]
add_arm() {
  inside "$4" ip link add "$3" type veth peer name "$2" address "$(mac "$5")" netns "$prefix-$1"
  inside "$4" tc qdisc replace dev "$3" clsact
  inside "$4" ip link set "$3" master br0 up
  inside "$1" ip address add "$(address "$5")/24" dev "$2" "${@:6}"
  inside "$1" ip link set dev "$2" up
}

# plug NAME SERVER NUMBER NEXT: a router with one arm, whose port on the server has its name. It sends on to NEXT.
plug() {
  host "$1"
  inside "$1" sysctl -qw "${quiet_router[@]}"
  add_arm "$1" a "$1" "$2" "$3"
  steer "$1" "$4"
}

# locate NAME SERVER NUMBER: its Ethernet address is at that port from now on.
locate() {
  inside "$2" bridge fdb replace "$(mac "$3")" dev "$1" master static
  announce "$2" "$3"
}

guest() { plug "$@" && locate "$@"; }

# second_arm NAME SERVER NUMBER: an arm b, whose port is NAME-b.
second_arm() {
  inside "$1" sysctl -qw net.ipv4.conf.all.arp_{ignore=1,announce=2}
  add_arm "$1" b "$1-b" "$2" "$3" noprefixroute
  locate "$1-b" "$2" "$3"
}

# two_way NAME SERVER NUMBER BEFORE NEXT: it gets an arm b, with a number 10 higher, by which it sends to the server.
two_way() {
  second_arm "$1" "$2" $(($3 + 10))
  steer "$1" "$4"
  inside "$1" ip route add "$server" via "$(address "$5")" dev b onlink
}

# steer GUEST NUMBER...: with several, by ECMP.
steer() {
  local number hops=()
  for number in "${@:2}"; do hops+=(nexthop via "$(address "$number")"); done
  inside "$1" ip route replace default "${hops[@]}"
  inside "$1" ip route replace default table 100 "${hops[@]}"
}

# end_host NAME EDGE SUBNET: the edge steers all that it sends into the chain.
end_host() {
  host "$1"
  inside "$2" ip link add "$1" up type veth peer name a netns "$prefix-$1"
  inside "$2" ip address add "$3.1/24" dev "$1"
  inside "$2" ip rule add iif "$1" table 100
  inside "$1" ip address add "$3.2/24" dev a
  inside "$1" ip link set dev a up
  inside "$1" ip route add default via "$3.1"
}

firewall() {
  inside "$1" nft 'add table ip fw; add chain ip fw forward { type filter hook forward priority filter; }
    add rule ip fw forward tcp dport 23 reject with tcp reset'
}

# proxy_in GUEST: it ends the connections to iperf3, and opens its own.
proxy_in() {
  start "$1" socat TCP-LISTEN:5201,fork,reuseaddr "TCP:$server:5201"
  inside "$1" nft 'add table ip proxy; add chain ip proxy pre { type nat hook prerouting priority dstnat; }
    add rule ip proxy pre tcp dport 5201 redirect'
}

# build_provider ROLE:SERVER[:NAME]...: the ring and its cluster, with these nodes beside the usual ones.
build_provider() {
  local each role place name nodes=(ledger:s{2,3,4} gateway:s3 {tagger,exit,verifier}:s1 witness:s{2,3,4} "$@")
  for each in "${servers[@]}"; do add_server "$each"; done
  guest edge s1 1 2
  guest fw s2 2 3
  guest ips s3 3 4
  guest dpi s4 4 1
  end_host client edge "${client%.*}"
  end_host server edge "${server%.*}"
  firewall fw
  {
    printf 'groups = 1\nreplicas = 3\nnode = [\n'
    for each in "${nodes[@]}"; do
      IFS=: read -r role place name <<<"$each"
      echo "{ name = \"${name:-$role-$place}\", role = \"$role\", host = \"$(underlay "$place")\"${name:+, port = 7700} },"
    done
    printf ']\n[[tenant]]\nname = "acme"\n'
  } >fleet.toml
  cw init fleet.toml --bundles bundles >init.log 2>&1
  for each in "${servers[@]}"; do
    if [[ -d bundles/$(underlay "$each") ]]; then boot "$each"; fi
  done
  await "the cluster" cw status --check
  start_servers
}

declare -A supervisors
boot() {
  start "$1" "$chainwitness" up --data-dir "bundles/$(underlay "$1")"
  # shellcheck disable=SC2034
  supervisors[$1]=$!
}

# second_edge LAST...: those guests send its client's packets to it.
second_edge() {
  local last
  guest edge2 s5 7 2
  end_host client2 edge2 203.0.113
  for last in "$@"; do inside "$last" ip route add 203.0.113.0/24 via "$(address 7)"; done
}

# router_on SERVER NUMBER NEXT: the server itself routes what is sent to that number.
router_on() {
  inside "$1" sysctl -qw "${quiet_router[@]}" net.ipv4.conf.br0.{send_redirects,rp_filter}=0
  inside "$1" ip link set br0 address "$(mac "$2")"
  inside "$1" ip address add "$(address "$2")/24" dev br0
  inside "$1" ip rule add iif br0 table 7
  inside "$1" ip route add default via "$(address "$3")" table 7
  announce "$1" "$2"
}

# These print parts of a chain file.
head_of_chain() { printf '[[chain]]\ntenant = "acme"\nname = "web"\nvni = 100\n'; }
one_tagger() { printf 'tagger = "tagger-s1"\ntagger_at = ["edge:rx"]\n'; }
one_exit() { printf 'exit = "exit-s1"\nexit_at = ["edge:tx mac %s"]\n' "$(mac 1)"; }

two_edges() {
  cat <<TOML
taggers = [{ name = "s1", node = "tagger-s1", at = ["edge:rx"] }, { name = "s5", node = "tagger-s5", at = ["edge2:rx"] }]
exits = [
  { name = "s1", node = "exit-s1", at = ["edge:tx mac $(mac 1)"] },
  { name = "s5", node = "exit-s5", at = ["edge2:tx mac $(mac 7)"] },
]
TOML
}

# one_function NAME SERVER NUMBER
one_function() {
  printf '[[chain.function]]\nname = "%s"\nwitness = "witness-%s"\nenters = ["%s:tx mac %s"]\nleaves = ["%s:rx"]\n' \
    "$1" "$2" "$1" "$(mac "$3")" "$1"
}

# both_arms PORT NUMBER SEPARATOR
both_arms() {
  printf 'enters = ["%s:tx mac %s", "%s-b:tx back mac %s"]%bleaves = ["%s-b:rx", "%s:rx back"]' \
    "$1" "$(mac "$2")" "$1" "$(mac $(($2 + 10)))" "$3" "$1" "$1"
}

# two_way_function NAME SERVER NUMBER
two_way_function() {
  printf '[[chain.function]]\nname = "%s"\nwitness = "witness-%s"\n%s\n' "$1" "$2" "$(both_arms "$1" "$3" '\n')"
}

# function_of NAME PORT:SERVER:NUMBER...: each instance has the name of its server.
function_of() {
  local each port at number
  printf '[[chain.function]]\nname = "%s"\nwitnesses = [\n' "$1"
  for each in "${@:2}"; do
    IFS=: read -r port at number <<<"$each"
    printf '{ name = "%s", node = "witness-%s", enters = ["%s:tx mac %s"], leaves = ["%s:rx"] },\n' \
      "$at" "$at" "$port" "$(mac "$number")" "$port"
  done
  echo ']'
}

firewall_rights() { printf 'may_drop = true\nallow = ["reject"]\n'; }
proxy_rights() { echo 'allow = ["drop tcp port 5201", "send tcp port 5201"]'; }
the_firewall() { one_function fw s2 2 && firewall_rights; }

# Linux tells a bridge of a port's carrier later, from a queue that all namespaces share.
ports_forward() {
  local each
  for each in "${servers[@]}"; do
    if inside "$each" bridge link | grep LOWER_UP | grep -v forwarding; then return 1; fi
  done
}

apply() {
  cat >chain.toml
  await "the bridges' ports" ports_forward
  cw chain apply --wait --allow-absent chain.toml
}

read_verdicts() { cw observe "$chain" --all --json >verdicts.json 2>observe.log; }

# Seconds since 1970, as `at` gives them for a verdict's time.
clock() { date +%s.%N; }
# shellcheck disable=SC2016
at='def at: (.[:19] + "Z" | fromdate) + ("0" + .[19:-1] | tonumber);'

sound='(.verdict == "clean" or .contents == "intact")'

# A stray that only counts a function's own packets. They never passed the tagger, so no MAC can cover them.
made_by_a_function='((.flow | endswith("-1")) and .contents == "intact" and .packets == .policy_sends)'

has_verdict_after() {
  read_verdicts && [[ $(verdicts "$at any(($2) and (.first_time | at) > $1)") == true ]]
}

# ask FROM: DNS at 400 queries a second, until the end.
ask() {
  seq -f 'host%g.example A' 1000 >queries
  start "$1" dnsperf -s "$server" -d queries -l 900 -Q 400 -c 20 -t 1 -q 5000
}

# Steady DNS, TCP and ping in both directions, until the end.
start_traffic() {
  ask "$sender"
  start "$sender" iperf3 --client "$server" --time 900 --bitrate 500K --length 1K --bidir
  start "$sender" ping -nq -i 0.2 "$server"
  await "a sound block" has_verdict_after "$(clock) + 4" "$sound"
}

# honest WHAT COMMAND...: that time is covered, and there has been no finding.
honest() {
  is_covered "$@"
  expect "$1: findings" "$(verdicts '[.[].findings[]? | .kind + " " + .where] | unique')" '[]'
}

# is_covered WHAT COMMAND...: 99% of the packets of that time are clean. No timing can be read on a starved machine,
# so without PILOT_TIMING an intact block is as good.
is_covered() {
  local from to share good='.verdict == "clean"'
  [[ -n ${PILOT_TIMING:-} ]] || good=$sound
  from=$(clock)
  "${@:2}"
  to=$(clock)
  await "the verdicts" has_verdict_after "$to + 2" '.packets > 0'
  share=$(verdicts "$at map(select((.last_time | at) > $from and (.first_time | at) < $to and ($made_by_a_function | not)))
    | (map(select($good).packets) | add // 0) * 1000 / (map(.packets) | add) | floor")
  ((share >= 990)) || die "$1: only $share packets in 1000 are good: $(verdicts "$at
    map(select(.verdict != \"clean\" and (.last_time | at) > $from)) | group_by([.reason, .where])
    | map([.[0].reason // .[0].findings, .[0].where, (map(.packets) | add), (.[0].first_time | at) - $from])")"
  echo "ok: $1: $share packets in 1000 are good"
}

# caught SERVER RULE FINDING [FROM]: the server's switch applies an nftables rule to a datagram to port 6090.
caught() {
  inside "$1" nft "add table bridge tamper
    add chain bridge tamper in { type filter hook prerouting priority filter; }
    add rule bridge tamper in udp dport 6090 $2"
  inside "${4:-$sender}" bash -c "echo secret >/dev/udp/$server/6090"
  is_the_deed "$3"
}

# is_the_deed FINDING: that, of a packet to port 6090, is the only one.
is_the_deed() {
  await "a finding" has_verdict_after 0 '.verdict == "tampered"'
  expect "the deed" "$(verdicts '[.[].findings[]? | "\(.kind) \(.where) \(.dest_port)"] | unique')" "[\"$1 6090\"]"
}
# shellcheck disable=SC2034
alter='@th,64,8 set 0x21'
