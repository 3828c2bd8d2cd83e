# The agent does not start with a `noexec` temporary directory (open)

**Found by** a review of the dependencies and the store.

**Trigger.** The temporary directory is `noexec`.

**Effect.** The agent exits with "Unsupported OS/arch".

**Cause,** from reading the code. zstd-jni unpacks its native library there and cannot load it.

**Not fixed,** and no fix was tried. Workaround: set `-Djava.io.tmpdir` in `SCHEMAFENCE_JAVA_OPTS`.

**Test.** [noexec_temporary_directory.py](../cli/src/test/known-issues/noexec_temporary_directory.py), which `KnownIssuesIT`
expects to fail.
