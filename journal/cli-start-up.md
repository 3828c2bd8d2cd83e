# The command's own time

**Problem.** An incremental backup of a small node takes the manager 0.06 to 0.3 s. The first working `backup` command
added 1.36 s to that on a busy machine, so the JVM's start was most of the time to restorable.

**Method.** `backup --json` against a TLS stub that answers at once, so only the command's share is timed. Variants
alternate; each row is the median of 11 runs on an otherwise idle 8-core machine with OpenJDK 17. The floor for any Java
client is `java --version`, 53 ms. `curl` needs 28 ms for the same kind of request.

| Variant | Wall ms (range) | CPU ms | The measure's own gain |
| --- | --- | --- | --- |
| As shipped | **274** (258 to 307) | 794 | |
| No background threads | 448 (408 to 512) | 719 | 174 ms, of which the next row is 46 |
| Threads load classes, but do not connect early (commit 3ce5902) | 320 (282 to 346) | 768 | 46 ms |
| No class data archive | 360 (333 to 443) | 1,127 | 86 ms |
| All 145 jars on the class path | 305 (287 to 346) | 878 | 31 ms |
| C2 enabled | 297 (277 to 344) | 1,037 | 23 ms |
| Plain `java -cp`, none of these | 818 (738 to 993) | 1,780 | |
| As shipped, on 2 cores | 371 (322 to 436) | 610 | Threads still gain 53 ms |

Three earlier measures were timed on the busy machine, where the variant with all of them took 619 ms (median of 9):

| Without | Wall ms | Why it costs |
| --- | --- | --- |
| Loading only the named command | 1,069 | picocli inspects and instantiates every registered command |
| Setting the default socket factory | 708 | `HttpsURLConnection`'s constructor parses all public authorities, even if a factory is set afterwards |
| Reading JSON without an `ObjectMapper` | 718 | |

A whole `backup` of one nearly empty real node then takes 372 ms (349 to 427, 5 runs), of which about 65 ms are the manager's.

## Wrong guesses

- We expected the class data archive to do most of the work. With C1 it only went from 1,221 to 928 ms (busy machine): what
  remained was interpreted code, about 0.25 s in picocli and 0.4 s in the JDK's TLS. Those two are independent, so running them
  on different threads gained the most.
- A dynamic archive is one flag and no training run, but took 764 ms against 619 for a static one.
- No gain outside the noise: G1 for its archived heap, offering only X25519, excluding picocli's converters, and the archive's
  relocation mode. Turning off bytecode verification (403 against 431 ms) is not worth a deprecated flag.
- Preloading Jackson for `list` gained 4% of wall time for 19% more CPU on the busy machine, and was removed.
- `--help backup` selected the short class path but loaded every command. The launcher and `ArgumentScan` must agree.

## Not built

A resident client daemon, or `curl` called from the launcher, could approach 0.05 s. The first leaves a process behind, and
the second needs the configuration, failover and output a second time, in shell. Scheduled backups do not use the command,
so the remaining 0.2 s matters only to benchmarks.

## A second attempt

A timeline of class loading showed two chains after `main` starts at about 85 ms: picocli ends at 245 ms, and the first TLS
request at 280. Shortening one alone gains nothing, which is why excluding converters had failed before. Same stub, 6 cores
of a busy machine, medians of 21 alternating runs; compare only within a row.

| Change | Wall ms | CPU ms |
| --- | --- | --- |
| One compiler thread | 308 to 288 | 818 to 695 |
| picocli without Groovy, JDBC and time converters | 311 to 305 | No change |
| Inline string concatenation, and no lambda that keeps picocli's 30 converters out of the archive | No change | 817 to 781 |
| A thread for the JCE policy and the proxy settings | 277 to 274 | No change |
| All of these, in a later run | 253 to 240 | 690 to 585 |

Only the first is clearly outside the noise. Tried and not kept, each without a repeatable gain: G1, transparent huge pages,
higher compile thresholds, TLS 1.3 with X25519 only, and a thread that loads the late classes from a list.

A command that fails just before it would connect takes 208 ms, against 271 with the request. So a Unix socket to a local
manager could gain about 60 ms, and only on that host. It was not built.

## The manager's first request

The first backup after a manager's start took 876 ms against about 380 for later ones (median of 3 alternating restarts).
With `ApiWarmUp` it takes 712 ms. The rest is the backup's own cold code.

## Other commands

On that node and a directory repository (median of 5): `cleanup` 303 ms, `status` 323, `list` 737, `audit` 761, `show` 785,
`schema show` 924, `verify --read-data` 1,028. The last five build Jackson's mappers for the catalog, and were improved later
([other-commands.md](other-commands.md)).

`list --table` first rebuilt each backup's whole schema. For 720 generated schemas of 9,000 tables in a memory store, with a
new base layer every third backup, that took 14.0 s. Keeping only the one table of each layer takes 8.5 s, and 7.5 s in
parallel (medians of 3, busy machine). Going further needs an index of tables in the layer format.
