# Encryption as a store wrapper

## Problem

A restore reads small ranges of large packs, an agent has 384 MiB, and no other code should need to know about
encryption.

## Options

Tink's streaming AEAD is the obvious tool, but it does not fit. A ranged read needs the object's header and total size
as well as the range. And every encryption picks a new salt, so a retried or hedged PUT must either buffer the whole
ciphertext or store other bytes under the same key, after which a cached header no longer matches.

The chosen format encrypts each segment as a Tink AEAD message of its own, bound to the object's key and the segment's
index. A range is one request. Segments of two attempts are interchangeable, so each attempt encrypts while it streams.
Each segment names its key, so a missing key is reported by ID. AES-GCM with random nonces is limited to 2^32 messages per
key, which is 70 TB at this segment size, so the cipher is XAES-256-GCM. It derives a key for each message, which is its
cost.

CPU seconds per GB for the cipher alone, one thread, JDK 17; median of three JVMs on a busy machine. The streaming AEAD
was measured only in this loop, not built into a store.

| Cipher and segment size | First GB | Third GB |
| --- | --- | --- |
| XAES-256-GCM, 4 KiB | 1.84 | 1.43 |
| XAES-256-GCM, 16 KiB (chosen) | 1.43 | 0.71 |
| XAES-256-GCM, 64 KiB | 2.99 | 0.50 |
| Streaming AEAD, 16 KiB | 0.93 | 0.43 |
| Streaming AEAD, 64 KiB | 2.17 | 0.39 |

The whole store against MinIO, by the method of [s3-client.md](s3-client.md), in CPU seconds per GB:

| Variant | Upload | Download |
| --- | --- | --- |
| No encryption | 1.38 | 1.10 |
| 16 KiB | 2.91 (2.76 to 3.17) | 2.19 |
| 64 KiB | 2.59 (2.48 to 2.64) | 1.93 |

64 KiB is 11% cheaper once the JIT has compiled the cipher, but takes twice the CPU in its first GB, and reads up to four
times as much for a small file. Small increments and single-table restores are the common cases, so 16 KiB won. Its space
overhead is 0.27%.

Encryption adds 1.5 CPU s/GB to an upload, twice what the cipher alone takes. I had expected the two to be equal. The rest
is probably copying: Tink returns a new array for each segment, and the SDK frames a body whose checksum is a trailer. That
was not measured apart.

## A wrong first version

The key file was first reloaded every ten seconds. Writing the rotation test showed the flaw: the test distributes a key
and promotes it within seconds, so one process can encrypt with a key that another has not loaded yet. The file is now read
for each request and parsed only when it has changed.
