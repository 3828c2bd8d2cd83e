package io.schemafence.store.s3;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;

/** An HTTP server that gives the responses that a healthy S3 server cannot be made to give, in a fixed order. */
final class ScriptedS3Server implements AutoCloseable {
    record Request(String method, String path, Headers headers, String body) {}

    static final HttpHandler PROXY_PAGE = exchange -> {
        exchange.getResponseHeaders().remove("ETag");
        createResponse(200, "<html><body>Maintenance</body></html>").handle(exchange);
    };

    private final Queue<HttpHandler> responses = new ConcurrentLinkedQueue<>();
    private final List<Request> requests = new CopyOnWriteArrayList<>();
    private final HttpServer server;

    ScriptedS3Server() throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", this::handleRequest);
        server.start();
    }

    static HttpHandler createResponse(int statusCode, String body) {
        return createResponse(statusCode, body, body.length());
    }

    /** The connection closes early if {@code declaredLength} exceeds the body. */
    static HttpHandler createResponse(int statusCode, String body, int declaredLength) {
        return exchange -> {
            exchange.sendResponseHeaders(statusCode, declaredLength == 0 ? -1 : declaredLength);
            try (OutputStream output = exchange.getResponseBody()) {
                if (declaredLength > 0) {
                    output.write(body.getBytes(StandardCharsets.UTF_8));
                    output.flush();
                }
            }
        };
    }

    static HttpHandler createError(int statusCode, String code) {
        return createResponse(statusCode, "<Error><Code>" + code + "</Code><Message>" + code + "</Message></Error>");
    }

    void addResponses(HttpHandler... handlers) {
        responses.addAll(List.of(handlers));
    }

    List<Request> getRequests() {
        return requests;
    }

    URI getEndpoint() {
        return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    }

    @Override
    public void close() {
        server.stop(0);
    }

    private void handleRequest(HttpExchange exchange) throws IOException {
        requests.add(new Request(
                exchange.getRequestMethod(),
                exchange.getRequestURI().getPath(),
                exchange.getRequestHeaders(),
                new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8)));
        exchange.getResponseHeaders().set("ETag", "scripted");
        Objects.requireNonNullElse(responses.poll(), createError(400, "UnexpectedRequest"))
                .handle(exchange);
    }
}
