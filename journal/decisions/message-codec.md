# Deriving the codec from the records

## Problem

There are some 85 message types and several disk formats, the client must run on Java 17 with no JVM flags, and
a gateway decodes and encodes about 15 messages per commit. Only the chosen option was built.

| Option | Why not |
|---|---|
| SBE | Its fast buffers need `--add-exports`, and flyweights that point into a network buffer cannot be queued or held by the simulator |
| Protocol Buffers | A schema beside the Java types, no sealed hierarchy to switch on, and a dependency that often conflicts in clients |
| Hand-written codecs | Each field is written three times, and the copies can disagree |

## Decision

A message is a plain record, and `RecordCodec` composes its reader and writer from method handles. A record's
constructor validates it, so the same check serves the client and the decoder. Sizes are compared with the remaining
input before anything is allocated.

One thread echoes 4-5.4M messages a second (`transport.md`). Under `onsale`, decoding is 12% of a gateway's CPU time
and 4% of a reader's, most of it allocation and key hashing. The price is a few milliseconds per type on first use, so
a server prepares all codecs at start-up; otherwise the first failover would pay for them.
