package io.schemafence.agent.restore.plan;

import io.schemafence.protocol.error.AgentException;

/** A reader has given up on a table, for a reason that lies in its data or definition. */
public final class UnbuildableTableException extends RuntimeException {
    UnbuildableTableException(String reason) {
        super(reason, new AgentException(AgentException.Kind.REFUSED, reason));
    }
}
