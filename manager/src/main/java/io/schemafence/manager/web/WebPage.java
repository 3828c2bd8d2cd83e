package io.schemafence.manager.web;

import com.google.common.io.Resources;
import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import java.util.List;

/** Serves the page's static files. The page asks for a token and reads everything through the API. */
public final class WebPage {
    private static final List<String> SCRIPTS =
            List.of("page.js", "elements.js", "formats.js", "summary.js", "charts.js", "backup.js", "proof.js");

    private WebPage() {}

    public static void registerFiles(RoutesConfig routes) {
        registerFile(routes, "/", "index.html", "text/html");
        registerFile(routes, "/page.css", "page.css", "text/css");
        SCRIPTS.forEach(script -> registerFile(routes, "/" + script, script, "text/javascript"));
    }

    /** Forbids inline scripts, outside assets, framing and caching. */
    public static void addSecurityHeaders(Context context) {
        context.header(
                        "Content-Security-Policy",
                        "default-src 'self'; img-src data:; form-action 'none'; frame-ancestors 'none'; base-uri 'none'")
                .header("X-Content-Type-Options", "nosniff")
                .header("Cache-Control", "no-store");
    }

    private static void registerFile(RoutesConfig routes, String path, String resourceName, String mediaType) {
        routes.get(
                path,
                context -> context.contentType(mediaType + "; charset=utf-8")
                        .result(Resources.toByteArray(Resources.getResource(WebPage.class, resourceName))));
    }
}
