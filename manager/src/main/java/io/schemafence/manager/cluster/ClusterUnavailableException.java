package io.schemafence.manager.cluster;

import com.google.common.base.Throwables;

/** Too few agents answer to describe or identify the cluster. */
public final class ClusterUnavailableException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    ClusterUnavailableException(String message) {
        super(message);
    }

    public ClusterUnavailableException(Throwable cause) {
        super(
                "No node of the cluster is reachable: "
                        + Throwables.getRootCause(cause).getMessage(),
                cause);
    }
}
