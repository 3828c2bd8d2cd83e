package io.schemafence.manager.cluster;

import com.google.common.base.Throwables;

/** No agent could describe the cluster. */
public final class ClusterUnavailableException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    public ClusterUnavailableException(Throwable cause) {
        super(
                "No node of the cluster is reachable: "
                        + Throwables.getRootCause(cause).getMessage(),
                cause);
    }
}
