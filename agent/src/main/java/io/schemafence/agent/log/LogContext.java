package io.schemafence.agent.log;

import com.google.common.base.Ticker;
import io.schemafence.agent.rate.RateGovernor;
import java.util.concurrent.Executor;

/** What all logs of an agent share. {@code executor} must not bound its threads. */
record LogContext(
        LogSessions sessions,
        RunWriter writer,
        PagedBuffer.Pool pages,
        RateGovernor governor,
        Executor executor,
        Ticker ticker) {}
