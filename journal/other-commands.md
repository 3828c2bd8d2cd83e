# The other commands

**Problem.** No benchmark timed the commands other than `backup` and `restore`. Timed singly, `list` and `show` took 0.7 to
0.8 s on a nearly empty directory repository, and 1.2 s on MinIO.

## Figures

`bench commands`, medians of 3 in seconds, on 6 cores of a busy machine. Small is the default shape in a directory, before
the last four changes below. Large is `--tables 9000 --megabytes 322 --backups 100 --store minio`, and ran for 6 min 40 s.

| Command | Small, CLI | Small, API | Large, CLI | Large, API |
| --- | --- | --- | --- | --- |
| `backup`, nothing changed | 0.36 | 0.09 | 0.47 | 0.20 |
| `list` | 0.41 | 0.008 | 0.82 | 0.012 |
| `list --table` | 0.53 | 0.011 | 1.31 | 0.20 |
| `show` | 0.45 | 0.006 | 0.84 | 0.016 |
| `schema show` | 0.56 | 0.02 | 1.95 | 0.61 |
| `status` | 0.31 | 0.05 | 0.36 | 0.05 |
| `expire` | 0.28 | 0.011 | 0.29 | 0.02 |
| `cleanup` after one expiry | 0.32 | 0.03 | 0.46 | 0.08 |
| `restore --replace --dry-run` | 0.46 | 0.15 | 3.3 | 2.7 |
| `verify` | 0.61 | | 1.67 | |
| `verify --read-data` | 0.70 | | 2.3 | |
| `download` | 2.6 | | 10.3 | |

The services are warm here, after up to 100 backups, so the unchanged backup is faster than in `many-tables`.

## Changes

A command's roofline is its API time plus 0.05 s to start a JVM. A timeline of `list` showed one thread that built picocli's
model, the S3 client and two Jackson mappers in series. Each row alternates its variants unless it says otherwise.

| Change | Measured on | Before, s | After, s |
| --- | --- | --- | --- |
| The class data archive is trained on a generated repository, with the flags of [cli-start-up.md](cli-start-up.md) | `list`, MinIO | 1.41 | 1.24 |
| Other threads open the repository and build the mappers | The same | 1.24 | 0.90 |
| Keyspaces are rendered in parallel | `schema show`, 9,000 tables | 2.60 | 2.07 |
| SHA-256 is compiled while the repository opens | `verify --read-data`, 800 MB in 4 tables, not alternated | 0.96 | 0.75 |
| Larger initial heaps ([unchanged-backup.md](unchanged-backup.md)) | The first dry run after a start, 9,000 tables | 5.2, 4.5 | 4.5, 3.7 |
| The training configuration uses more forms of YAML | One class that was not archived blocked the parser for about 50 ms in a timeline | | Not timed |

The SHA-256 warm-up gained nothing for `verify --read-data` of 4,000 small SSTables (1.96 against 1.94 s), whose many calls
trigger the compiler anyway, or for `download` (2.11 against 2.07 s), where it was removed again.

## What is left

- **`list` and `show` on S3.** About 0.35 s to build the SDK's client and make its first two requests. Asking a manager would
  take 0.3 s in all, but these commands must work without one, and a paused one would cost a timeout first. The catalog's
  records after the checkpoint, up to 11, are read in series, which will matter more on a distant store.
- **The dry run.** Cassandra parses and applies 9,000 `CREATE TABLE` statements to a draft schema: 5.5 s of the node's CPU in a
  cold run. That check is the dry run's purpose.
- **`verify`.** The same start, then 0.3 s to parse the entries. C1 alone would gain 0.2 s, but reading data needs C2 for
  the processor's SHA instructions.
- **`download`** is the slowest, and was not profiled here.
