package io.schemafence.testnode;

/** Passes I/O errors to Cassandra's {@code disk_failure_policy}. */
public interface DiskFailureMBean {
    void reportReadError(String path);
}
