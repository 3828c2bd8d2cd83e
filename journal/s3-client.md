# CPU per byte in the S3 client

## Problem

The goal is half of the peer's CPU per GB. An earlier spike measured rclone at 5.3 CPU s/GB, which leaves about 2.6 for
reading, hashing and sending, and SHA-256 alone takes 0.7. The first working store took 3.4 for sending only.

## Measurements

Eight threads write 16 MiB objects from memory to MinIO over HTTP, on JDK 17 with `-Xmx192m` and the serial collector.
Cells are the process's CPU seconds for the fourth GB: median and range of three alternating JVMs, on a shared, busy
machine. Throughput was limited by MinIO and is not compared.

| Variant | Upload | First GB of a new JVM |
| --- | --- | --- |
| SDK with its `apache5` client and a precomputed CRC32C header (commit 9350db6) | 3.38 (2.99 to 3.60) | 11.5 |
| Only 128 KiB socket writes | 2.73 (2.69 to 2.89) | 9.6 |
| Only an unsigned payload | 1.95 (1.73 to 2.02) | 7.8 |
| Both (chosen for 0.1.0, since removed) | **1.38** (1.04 to 1.42) | 6.9 |

Downloads took 1.0 to 1.2 in every variant. Over HTTPS, in one run each, an upload took 2.06 with the SDK's client and
1.47 with the chosen one. Content that is streamed, so that the SDK must frame it and append the checksum, costs 0.3 more
than content in memory: 1.60 against 1.29 over HTTP, and 1.72 against 1.47 over HTTPS.

**Unsigned payload.** Over HTTP the SDK signs the payload whatever its settings say, which is a second SHA-256 pass.
Over HTTPS it does not, so this change gains nothing there. Only uploads of 1 MiB or more are unsigned. Their readers
check a SHA-256 that leads back to a catalog record.

**Socket writes.** The SDK's adapter for HttpClient 5 has no setting for the size of its writes. The replacement is a
second adapter for the same library, of about 100 lines. This departs from the design, which names the SDK's. The price
is that proxies are set by JVM properties and not by `HTTPS_PROXY`.

I expected the small writes to be the larger cost. They were the smaller one.

## Back to the SDK's transport

Both changes above, and the in-place framing of [upload-speed.md](upload-speed.md), are removed (last in `632743b`). The
adapter dropped `Expect: 100-continue`, so a server that refused a 16 MiB PUT after its headers broke the write: the agent
made 12 attempts and reported an unknown outcome in place of `AccessDenied`. It also ignored `HTTPS_PROXY`.

The workload is the one above, with MinIO on tmpfs: three alternating JVMs for each row, at a load average of 110 to 120
on 32 cores. The SDK rows include the [concurrency limit](saturated-store.md); its own cost was not separated.

| Client | CPU s/GB | First GB of a new JVM | MB/s |
| --- | --- | --- | --- |
| Own, HTTPS | 1.55 (1.37 to 1.56) | 6.2 | 517 (337 to 626) |
| SDK, HTTPS | 1.81 (1.80 to 1.85) | 6.5 | 322 (264 to 474) |
| Own, HTTP | 1.23 (1.12 to 1.28) | 2.7 | 572 (526 to 970) |
| SDK, HTTP | 2.37 (2.31 to 2.38) | 6.3 | 337 (318 to 465) |

The SDK was slower in all six pairs, on a machine with no idle core. At 56 MB/s a node, the difference is 0.015 core over
HTTPS and 0.06 over HTTP, where the SDK always signs the payload. Benchmarks over HTTP show the larger cost. Correct
errors are worth more than that.

I expected the stock client to follow `HTTPS_PROXY` by itself. Its source says otherwise: `ProxyConfiguration` has one
scheme, `http` by default, that selects the variable, and it matches a `NO_PROXY` entry against the whole host name.
`S3Transport` therefore has the SDK parse the endpoint's variable, and passes the result back as an HTTP proxy with
subdomain patterns. The SDK builds its STS and SSO clients itself, so those read only `HTTP_PROXY`.

Adding the `sso` module without its transitive dependencies compiled and then failed with a `NoClassDefFoundError`: it
needs `aws-json-protocol`, which S3 does not. Only the test through the real command showed that.

## No multipart uploads

Every object is one PUT, and a large file is a sequence of packs. That removes four of the S3 failure cases by
construction: an error inside a 200 from `CompleteMultipartUpload`, the limits on parts, abandoned uploads that are billed,
and servers that cannot list them by prefix. It also lets an upload resume within a file from a plain listing. The cost is
about 200,000 objects for a node of 3.3 TB.

## Retries and hedging

The SDK's retries are off. They do not cover a response body that fails halfway or the per-key errors of `DeleteObjects`,
and they hide whether an earlier attempt may have landed, which decides between a failure and an unknown outcome.

A request that takes four times the recent average of its class is sent again, and the first answer wins. The number of
concurrent duplicates is bounded (one for large transfers), so a store that is slow for everyone gets little extra load.
A large PUT is hedged only when none is sending: see [saturated-store.md](saturated-store.md).
Hedging a PUT has a trap: the loser still holds the caller's buffer after `put` returns, and the agent refills that buffer,
so the loser could store *other bytes*. Its stream therefore fails as soon as the call has returned. Equal bytes under the
same key proved unsafe too, so a retry or hedge takes a new key: see [write-once-keys.md](write-once-keys.md).
Tests show that a stalled request is bypassed. [worst-case.md](worst-case.md) has the effect on whole backups
under injected stalls. Streamed reads are not hedged; they resume at the next byte after a failure.
