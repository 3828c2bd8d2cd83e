package io.schemafence.protocol.plugin;

import org.jspecify.annotations.Nullable;

/** A failed plugin call. A handler throws it to choose the code that the client sees. */
public final class PluginException extends RuntimeException {
    private final CallStatus.Code code;

    public PluginException(CallStatus.Code code, String message) {
        this(code, message, null);
    }

    public PluginException(CallStatus.Code code, String message, @Nullable Throwable cause) {
        super(message, cause);
        this.code = code;
    }

    public CallStatus.Code getCode() {
        return code;
    }
}
