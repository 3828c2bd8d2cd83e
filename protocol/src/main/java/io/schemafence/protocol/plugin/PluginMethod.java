package io.schemafence.protocol.plugin;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;

/** A call that the plugin answers, with request type {@code Q} and response type {@code R}. */
public record PluginMethod<Q extends MessageLite, R extends MessageLite>(
        String name, Parser<Q> requestParser, Parser<R> responseParser) {}
