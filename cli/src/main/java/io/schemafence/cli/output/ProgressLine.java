package io.schemafence.cli.output;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.util.function.Function;

/** Shows a running operation on stderr: one line that is redrawn on a terminal, and elsewhere a line every 30 s. */
public final class ProgressLine implements AutoCloseable {
    private static final Duration LOG_INTERVAL = Duration.ofSeconds(30);
    private static final String ERASE_LINE = "\r\033[K";
    private static final String DISABLE_WRAPPING = "\033[?7l";
    private static final String ENABLE_WRAPPING = "\033[?7h";

    /** Java cannot tell whether stderr is a terminal, so bin/schemafence does. */
    private final boolean terminal = Boolean.getBoolean("schemafence.terminal");

    private final Output output;
    private final Function<JsonNode, String> renderer;
    private long lastLogNanos = System.nanoTime();

    public ProgressLine(Output output, Function<JsonNode, String> renderer) {
        this.output = output;
        this.renderer = renderer;
    }

    /** Returns the longest time between two states that should be shown. */
    public Duration getInterval() {
        return Duration.ofMillis(terminal ? 500 : 2000);
    }

    public void showProgress(JsonNode operation) {
        if (terminal) {
            output.stderr()
                    .append(ERASE_LINE + DISABLE_WRAPPING + renderer.apply(operation) + ENABLE_WRAPPING)
                    .flush();
        } else if (System.nanoTime() - lastLogNanos >= LOG_INTERVAL.toNanos()) {
            lastLogNanos = System.nanoTime();
            output.printMessage(renderer.apply(operation));
        }
    }

    @Override
    public void close() {
        if (terminal) {
            output.stderr().append(ERASE_LINE).flush();
        }
    }
}
