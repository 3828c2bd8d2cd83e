package io.schemafence.cli.config;

import io.schemafence.manager.api.ApiSettings;
import io.schemafence.protocol.input.InvalidInputException;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses the configuration's values other than quantities. Each method throws {@link IllegalArgumentException}. */
final class Scalars {
    private static final int MAX_PORT = 65_535;

    private Scalars() {}

    static int parseCount(String text) {
        if (!text.matches("[0-9]{1,9}")) {
            throw new InvalidInputException("'" + text + "' is not an integer from 0 to 999999999");
        }
        return Integer.parseInt(text);
    }

    static int parsePort(String text) {
        int port = text.matches("[0-9]{1,5}") ? Integer.parseInt(text) : 0;
        if (port < 1 || port > MAX_PORT) {
            throw new InvalidInputException("'" + text + "' is not a port from 1 to " + MAX_PORT);
        }
        return port;
    }

    static boolean parseBoolean(String text) {
        return switch (text.toLowerCase(Locale.ROOT)) {
            case "true", "yes", "on" -> true;
            case "false", "no", "off" -> false;
            default -> throw new InvalidInputException("'" + text + "' is not true or false");
        };
    }

    static ZoneId parseTimeZone(String text) {
        try {
            return ZoneId.of(text);
        } catch (DateTimeException e) {
            throw new InvalidInputException("'" + text + "' is not a time zone such as UTC or Europe/Berlin", e);
        }
    }

    /** Checks {@code HOST[:PORT]}. An IPv6 address needs brackets only before a port. */
    static String parseEndpoint(String text) {
        Matcher endpoint = Pattern.compile(
                        "(?:[\\w.-]+|\\[[\\p{XDigit}:.]+])(?::([0-9]+))?|(?:\\p{XDigit}*:){2}[\\p{XDigit}:.]*")
                .matcher(text);
        if (!endpoint.matches()) {
            throw new InvalidInputException(
                    "'" + text + "' is not HOST or HOST:PORT; write several as [first, second]");
        }
        if (endpoint.group(1) != null) {
            parsePort(endpoint.group(1));
        }
        return text;
    }

    /** Refuses characters that no table name has, since such a glob would silently match nothing. */
    static String parseGlob(String text) {
        if (!text.matches("[\\w.*?]+")) {
            throw new InvalidInputException(
                    "'" + text + "' is not a glob such as shop.*; write several as [first, second]");
        }
        return text;
    }

    /** Expands a leading {@code ~/} as a shell does. */
    static Path parsePath(String text) {
        return text.startsWith("~/") ? Path.of(System.getProperty("user.home"), text.substring(2)) : Path.of(text);
    }

    /** Accepts an absolute path in place of a {@code file} URI. */
    static URI parseRepositoryUri(String text) {
        return text.startsWith("/") ? Path.of(text).toUri() : parseUri(text);
    }

    /** Parses {@code [https://]HOST[:PORT]}. */
    static URI parseManagerUrl(String text) {
        URI url = parseUri(text.contains("://") ? text : "https://" + text);
        if (!"https".equals(url.getScheme())
                || url.getHost() == null
                || url.getPath().length() > 1
                || url.getPort() > MAX_PORT) {
            throw new InvalidInputException("'" + text + "' is not a URL such as https://backup1.example.com:8480");
        }
        return URI.create(
                "https://" + url.getHost() + ":" + (url.getPort() < 0 ? ApiSettings.DEFAULT_PORT : url.getPort()));
    }

    /** Never quotes {@code text} in an error, because a URI can hold a password. */
    static URI parseUri(String text) {
        if (text.matches("(?s)(?!file:)[^/]*//([^/]*|[^/]*:.*)@.*")) {
            throw new InvalidInputException("the URI must not contain credentials");
        }
        try {
            return new URI(text.replace(" ", "%20"));
        } catch (URISyntaxException e) {
            throw new InvalidInputException("the URI is invalid: " + e.getReason() + " at index " + e.getIndex());
        }
    }
}
