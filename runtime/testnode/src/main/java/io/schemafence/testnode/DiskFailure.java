package io.schemafence.testnode;

import java.io.IOException;
import org.apache.cassandra.io.FSReadError;
import org.apache.cassandra.utils.JVMStabilityInspector;

/** Reports an error as a thread does whose read of a file has failed. Created over JMX. */
public final class DiskFailure implements DiskFailureMBean {
    @Override
    public void reportReadError(String path) {
        JVMStabilityInspector.inspectThrowable(new FSReadError(new IOException("Input/output error"), path));
    }
}
