package io.schemafence.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import io.schemafence.cli.output.JsonTrees;
import io.schemafence.manager.api.ApiException;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLSocketFactory;

/** Sends single requests over HTTPS to servers whose certificate has the manager role. */
public final class HttpsTransport {
    private final SSLSocketFactory socketFactory;

    public HttpsTransport(Path trustedCertificates) {
        socketFactory = ManagerTls.createContext(trustedCertificates).getSocketFactory();
        // Otherwise the first connection builds the default factory, which parses every public authority's certificate.
        HttpsURLConnection.setDefaultSSLSocketFactory(socketFactory);
    }

    /**
     * Returns the response's document.
     *
     * @throws ApiException if the manager answers with an error
     * @throws IOException if no manager answers within {@code timeout}; it may still have applied the request
     */
    public JsonNode sendRequest(URI manager, ApiCall call, String token, Duration timeout) throws IOException {
        HttpsURLConnection connection =
                (HttpsURLConnection) URI.create(manager + call.target()).toURL().openConnection();
        connection.setSSLSocketFactory(socketFactory);
        connection.setHostnameVerifier((host, session) -> ManagerTls.hasManagerRole(session));
        connection.setConnectTimeout((int) timeout.toMillis());
        connection.setReadTimeout((int) timeout.toMillis());
        connection.setInstanceFollowRedirects(false);
        connection.setRequestMethod(call.method());
        connection.setRequestProperty("Authorization", "Bearer " + token);
        call.headers().forEach(connection::setRequestProperty);
        if (call.body() != null) {
            connection.setRequestProperty("Content-Type", "application/json");
            connection.setDoOutput(true);
            connection.getOutputStream().write(JsonTrees.format(call.body()).getBytes(StandardCharsets.UTF_8));
        }
        return readResponse(connection);
    }

    private static JsonNode readResponse(HttpsURLConnection connection) throws IOException {
        int status = connection.getResponseCode();
        try (InputStream content = status < 300 ? connection.getInputStream() : connection.getErrorStream()) {
            if (content == null || !String.valueOf(connection.getContentType()).startsWith("application/json")) {
                throw new IOException("HTTP status " + status + " without a JSON document");
            }
            JsonNode document = JsonTrees.parse(content.readAllBytes());
            if (status >= 300) {
                throw new ApiException(
                        status,
                        document.path("reason_code").asText("http_" + status),
                        document.path("reason").asText("HTTP status " + status));
            }
            return document;
        }
    }
}
