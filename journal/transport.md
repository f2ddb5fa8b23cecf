# Transport between nodes

All figures are from a 32-core VM that other builds were sharing (load average 10 to 16), on loopback or veth.

## The problem

A verifier pulls every tap ten times a second, and a replica of group 0 holds a long poll from each of thousands of
nodes. So most connections are nearly idle, and most messages are small. What counts is memory a connection, CPU a
small message, and how soon a dead peer is noticed. The gateway has the same shape, with 5,000 followers.

## Asio's ssl::stream, or OpenSSL on the socket

`ssl::stream` is the usual choice. It keeps two record buffers and a BIO pair for each connection, idle or not.
`io::Channel` lets OpenSSL read the socket itself, lets it write into a string that is freed once sent, and uses Asio
only to wait. `chainwitness-lab bench transport` keeps both runnable: 400 connections, 200-byte messages, both ends on
one thread, three runs.

| | Heap for each end | CPU a message, both ends |
|---|---|---|
| `ssl::stream` | 94.5 KB | 17.1 to 18.7 us |
| `io::Channel` | 24.4 KB | 13.7 to 16.1 us |

Memory decided it: 10,000 connections take 0.24 GB and not 0.95 GB. The CPU gain is small and noisy, as the kernel's
send and receive dominate both. The price is 200 lines of our own around `SSL_read` and `SSL_write`. HTTP and the node
protocol share them, so Beast is used only as a parser.

On a real gateway, 5,000 HTTPS followers raised resident memory from 25 MB to 121 MB.

## Few system calls

All that is sent to a peer in one turn of the loop leaves in one write, and in one TLS record up to 16 KB. A whole
call, both ends, costs 18.9 to 20.2 us of CPU with one in flight, and 1.2 to 1.4 us with 64. One timer serves all
deadlines and is not moved when a call ends. A frame's header is 10 bytes; its version is agreed once, by ALPN.

gRPC was not built or measured. It brings its own threads, and the logic needs every callback on one.

## Dead peers

TCP keepalive cannot see a paused process, whose kernel still answers. So a caller that is owed an answer and has heard
nothing for 1 s sends a ping, and drops the connection after another second. Progress on a full socket counts as
hearing, since a ping can be stuck behind a 10 MB append. Only the caller closes an idle connection, so a close never
crosses a request.

A connect gets 2 s, so that the kernel's growing pauses between SYNs do not outlast a partition. A handshake gets 10 s:
if thousands of nodes call at once and each gives up after 2 s, the server spends its time on callers that have left.
That last choice is reasoning, not a measurement.

With two network namespaces and their link down for about 10 s, a tap was healthy 0.4 s after it came back (one run).
During the cut, killing the tagger or the exit with SIGKILL left a gap in forwarded packets of 24 to 58 ms (8 kills).

## Certificates

The first `init` made a key for each node. For 24,044 nodes on 1,000 hosts that took 13.6 s on eight threads, and 78 s
of user CPU: 3 ms a node, where I had guessed 1 ms. It would have been most of a minute on two cores. The nodes of a
host share a folder and a user, so separate keys protected nothing. With one key a host it takes 5.2 s on one thread,
1.2 s of it user CPU, bundles included.

Certificates are valid from 1970, because clocks may step and a node must not be cut off for it. There is no
revocation, and any node may call any method: the requirements trust ChainWitness's own nodes.

## Seeding once

An empty disk must never found a group, so only the first `init` writes replicas' first disks. A marker file stands
while it works, and no node runs while the marker does, so a set-up that was cut short can start over. Bundles take
those disks by moving them, so a bundle made later for a replaced machine starts empty.

## How light a node is

25 nodes on two cores, with one idle chain: 0.09 of a core and 84 MB (proportional set size) in all.

## A bug

Without TLS, `Channel` swapped newly queued bytes into its write buffer whenever none of that buffer had been sent,
taking this to mean that it was empty. If a write had found the socket exactly full, the waiting bytes were lost. A
slow follower on plain HTTP would have missed verdicts. Rereading the code found it. A test that streamed 12 MB to a
stalled reader did not reproduce it, so `Channel.KeepsWhatAFullSocketTookNoneOf` fills the socket a byte at a time first.
