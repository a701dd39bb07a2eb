# First touches of memory in a busy replica

A model wrote and measured this.

## Problem

On virtual machines of 8 cores, the kernel spent 25 to 31% of the two busiest sequencers' samples, and 48% of a follower's, zeroing huge pages.
A heap that grows with the load touches new pages, and mimalloc returned its free ones every 10 s.

## Options

Three chains at 55,000 transfers/s, as real processes on a shared virtual machine. Each figure is from one run, so small differences mean nothing.

| Allocator | A sequencer's RSS | A first touch | Also |
|---|---|---|---|
| glibc's, at a lower rate | 180 MB | | 15% of the main thread's samples |
| mimalloc with huge pages | 930 MB | 3 to 3.7 µs a kB | Page faults were 40% of the main thread's samples |
| mimalloc without them | 668 MB | 1.3 µs a kB | 12 to 14% more user time |

## Decision

- No process uses huge pages for its heap. A host that already backs its guest's memory loses some user time, but its main thread never stalls for 2 MB.
- A replica under a heavy load returns no pages. It purges once, 30 s after the load has ended.
- A replica selects mimalloc from 5,000 items a second, where it was 40,000, so the heap grows before the peak.
- Lists that are decoded or bundled get their capacity at once.

A thread that touches pages ahead of their use was not built: it moves the cost to another core, but needs a guess at the final size.
