package io.schemafence.plugin.spool;

import java.io.IOException;

/** Runs the operations that can block on the disk, so that their caller can release a lock around them. */
@FunctionalInterface
public interface DiskAccess {
    DiskAccess DIRECT = Operation::run;

    /** A read or a write of a file. */
    @FunctionalInterface
    interface Operation {
        void run() throws IOException;
    }

    void runOperation(Operation operation) throws IOException;
}
