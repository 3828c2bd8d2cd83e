package io.schemafence.manager.api;

import io.schemafence.protocol.tls.TlsFiles;
import java.nio.file.Path;

/** Where the API listens, and the credentials that protect it. */
public record ApiSettings(String listenAddress, int port, TlsFiles tls, Path tokensFile) {
    public static final int DEFAULT_PORT = 8480;
}
