package io.schemafence.acceptance.operations;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.schemafence.cli.client.ClientSettings;
import io.schemafence.cli.client.ManagerTls;
import io.schemafence.cli.config.Configuration;
import io.schemafence.testkit.process.Unchecked;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import org.yaml.snakeyaml.Yaml;

/** Calls one manager's API without the command line's client. A null {@code token} sends none. */
public record RestClient(HttpClient httpClient, String baseUrl, String token) {
    public static RestClient create(Path configFile, String baseUrl) {
        ClientSettings settings = Configuration.load(configFile).getClientSettings();
        return new RestClient(
                HttpClient.newBuilder()
                        .sslContext(ManagerTls.createContext(settings.trustedCertificates()))
                        .build(),
                baseUrl,
                settings.token());
    }

    public RestClient withToken(String newToken) {
        return new RestClient(httpClient, baseUrl, newToken);
    }

    public HttpResponse<String> sendRequest(String method, String path, String body, String... headers) {
        HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(baseUrl + path))
                .method(method, HttpRequest.BodyPublishers.ofString(body));
        if (headers.length > 0) {
            request.headers(headers);
        }
        if (token != null) {
            request.header("Authorization", "Bearer " + token);
        }
        return Unchecked.call(() -> httpClient.send(request.build(), HttpResponse.BodyHandlers.ofString()));
    }

    public HttpResponse<String> sendGet(String path) {
        return sendRequest("GET", path, "");
    }

    public JsonNode readOpenApiDocument() {
        return new ObjectMapper()
                .valueToTree(new Yaml().load(sendGet("/api/v1/openapi.yaml").body()));
    }
}
