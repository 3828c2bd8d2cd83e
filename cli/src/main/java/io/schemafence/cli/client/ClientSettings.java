package io.schemafence.cli.client;

import io.schemafence.protocol.input.InvalidInputException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;

/** How a command reaches the managers. The string form omits the token. */
public record ClientSettings(List<URI> managers, Path trustedCertificates, String token) {
    public ClientSettings {
        managers = List.copyOf(managers);
        if (!token.matches("\\p{Graph}{1,1024}")) {
            throw new InvalidInputException(
                    "the token in token_file or SCHEMAFENCE_TOKEN must be one word of ASCII characters");
        }
    }

    @Override
    public String toString() {
        return "ClientSettings[managers=" + managers + "]";
    }
}
