package io.schemafence.manager.api;

import com.google.common.base.Throwables;
import io.javalin.Javalin;
import io.javalin.config.JavalinConfig;
import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import io.javalin.http.Handler;
import io.javalin.http.HandlerType;
import io.javalin.http.HttpResponseException;
import io.javalin.http.HttpStatus;
import io.javalin.util.JavalinException;
import io.schemafence.manager.Manager;
import io.schemafence.manager.token.TokenFile;
import io.schemafence.manager.token.TokenIdentity;
import io.schemafence.manager.web.WebPage;
import io.schemafence.protocol.input.InvalidInputException;
import io.schemafence.protocol.tls.MutualTls;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import org.eclipse.jetty.server.Connector;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.SecureRequestCustomizer;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.server.SslConnectionFactory;
import org.eclipse.jetty.util.ssl.SslContextFactory;
import org.slf4j.LoggerFactory;

/**
 * A manager's HTTPS listener. Only the health checks and the web page's static files, which hold no data, are served
 * without a token.
 */
public final class ApiServer implements AutoCloseable {
    static final int MAX_BODY_BYTES = 1 << 20;

    private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(90);

    private final Manager manager;
    private final ApiSettings settings;
    private final ProgressSource peers;
    private final Authorizer authorizer;
    private final MutualTls tls;
    private final CleanupRoute cleanupRoute;
    private final Javalin javalin;

    private ApiServer(Manager manager, ApiSettings settings, ProgressSource peers) {
        this.peers = peers;
        this.manager = manager;
        this.settings = settings;
        authorizer = new Authorizer(new TokenFile(settings.tokensFile()));
        tls = MutualTls.load(settings.tls());
        cleanupRoute = new CleanupRoute(manager.getRepository(), manager.getBackupService());
        javalin = Javalin.create(this::configureServer);
    }

    /** Returns once the port accepts connections. */
    public static ApiServer start(Manager manager, ApiSettings settings, ProgressSource peers) throws IOException {
        ApiServer server = new ApiServer(manager, settings, peers);
        try {
            server.javalin.start();
            return server;
        } catch (JavalinException e) {
            server.close();
            throw new IOException(
                    "Cannot listen on " + settings.listenAddress() + ":" + settings.port() + ": "
                            + Throwables.getRootCause(e),
                    e);
        }
    }

    public int getPort() {
        return javalin.port();
    }

    @Override
    public void close() {
        javalin.stop();
        cleanupRoute.close();
        tls.close();
    }

    static void checkBodySize(long byteCount) {
        if (byteCount > MAX_BODY_BYTES) {
            throw new ApiException(413, "request_too_large", "The request body exceeds " + MAX_BODY_BYTES + " bytes");
        }
    }

    List<Route> createRoutes() {
        return Stream.of(
                        new BackupRoutes(manager, peers).getRoutes(),
                        new RestoreRoutes(manager, peers).getRoutes(),
                        new ControlRoutes(manager).getRoutes(),
                        new StatusRoutes(manager, settings, peers).getRoutes(),
                        List.of(
                                cleanupRoute.getRoute().requireMount(manager.getRepository()),
                                new TokenRoute(new TokenFile(settings.tokensFile())).getRoute()))
                .flatMap(List::stream)
                .toList();
    }

    private void configureServer(JavalinConfig config) {
        config.startup.showJavalinBanner = false;
        config.startup.showOldJavalinVersionWarning = false;
        config.startup.startupWatcherEnabled = false;
        config.http.prefer405over404 = true;
        config.jetty.addConnector(this::createConnector);
        RoutesConfig routes = config.routes;
        routes.before(context -> {
            WebPage.addSecurityHeaders(context);
            checkBodySize(context.req().getContentLengthLong());
        });
        routes.get("/health/live", context -> sendResponse(context, Map.of("status", "live")));
        registerHandler(
                routes,
                HandlerType.GET,
                "/health/ready",
                new ReadinessCheck(manager.getRepository().getCatalog()));
        WebPage.registerFiles(routes);
        for (Route route : createRoutes()) {
            registerHandler(routes, route.method(), route.path(), context -> handleRequest(route, context));
        }
        routes.exception(Exception.class, ApiServer::handleFailure);
        routes.exception(
                HttpResponseException.class,
                (failure, context) -> sendFailure(
                        context,
                        new ApiException(
                                failure.getStatus(),
                                HttpStatus.forStatus(failure.getStatus()).name().toLowerCase(Locale.ROOT),
                                failure.getMessage())));
    }

    /** Without a handler for {@code HEAD}, Javalin answers it with 200 on every path that has one for {@code GET}. */
    private static void registerHandler(RoutesConfig routes, HandlerType method, String path, Handler handler) {
        routes.addHttpHandler(method, path, handler);
        if (method.equals(HandlerType.GET)) {
            routes.addHttpHandler(HandlerType.HEAD, path, handler);
        }
    }

    private Connector createConnector(Server server, HttpConfiguration http) {
        SslContextFactory.Server sslContextFactory = new SslContextFactory.Server();
        sslContextFactory.setSslContext(tls.createSslContext());
        // The certificate names a role, so a request's host need not appear in it.
        http.addCustomizer(new SecureRequestCustomizer(false));
        ServerConnector connector = new ServerConnector(
                server, 1, 2, new SslConnectionFactory(sslContextFactory, "http/1.1"), new HttpConnectionFactory(http));
        connector.setHost(settings.listenAddress());
        connector.setPort(settings.port());
        connector.setIdleTimeout(IDLE_TIMEOUT.toMillis());
        return connector;
    }

    private void handleRequest(Route route, Context context)
            throws IOException, InterruptedException, ExecutionException {
        TokenIdentity identity = authorizer.authorizeRequest(context, route.getRequiredRole());
        for (String parameter : context.queryParamMap().keySet()) {
            if (!route.parameters().contains(parameter)) {
                throw new InvalidInputException(
                        "Unknown query parameter '" + parameter + "'; accepted are " + route.parameters());
            }
        }
        sendResponse(context, route.handler().handleRequest(new ApiRequest(context, identity.name())));
    }

    private static void handleFailure(Exception failure, Context context) {
        ApiException classified = ApiException.from(failure);
        if (classified.getReasonCode().equals(ApiException.INTERNAL_ERROR)) {
            LoggerFactory.getLogger(ApiServer.class).error("{} {} failed", context.method(), context.path(), failure);
        }
        sendFailure(context, classified);
    }

    private static void sendFailure(Context context, ApiException failure) {
        sendResponse(
                context.status(failure.getHttpStatus()),
                ApiException.createDocument(failure.getReasonCode(), failure.getReason()));
    }

    static void sendResponse(Context context, Object response) {
        if (response instanceof byte[] content) {
            context.result(content);
        } else {
            context.contentType("application/json").result(ApiJson.toBytes(response));
        }
    }
}
