# The agent did not start with a `noexec` temporary directory

**Found by** a review of the dependencies and the store. The agent exited with "Unsupported OS/arch".

**Cause.** zstd-jni unpacks its native library there and cannot load it. Managers and commands use the same library.

**Fix.** The build unpacks it for Linux on x86-64 and ARM64 into the installation's `native/`, and every process loads it from there.
Unpacking into the state directory was rejected, because only agents have one.

**Test.** `HostEnvironmentIT.servicesWorkWithANoexecTemporaryDirectory`.
