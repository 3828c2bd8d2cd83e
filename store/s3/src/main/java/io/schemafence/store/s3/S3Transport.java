package io.schemafence.store.s3;

import io.schemafence.store.StoreErrorKind;
import io.schemafence.store.StoreException;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.stream.Collectors;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.http.apache5.ProxyConfiguration;

/** Configures the timeouts, the proxy and the trusted certificates of the AWS SDK's HTTP client. */
public final class S3Transport {
    private static final int MAX_CONNECTION_COUNT = 256;

    /** Allows for three lost SYN packets, which is how a saturated server answers. */
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(10);

    private static final Duration READ_TIMEOUT = Duration.ofSeconds(30);

    private S3Transport() {}

    static Apache5HttpClient.Builder configureClient(S3Settings settings) {
        Apache5HttpClient.Builder client = Apache5HttpClient.builder()
                .maxConnections(MAX_CONNECTION_COUNT)
                .connectionTimeout(CONNECT_TIMEOUT)
                .socketTimeout(READ_TIMEOUT)
                // The S3 client adds the header by size. This switch would add a round trip to every PUT.
                .expectContinueEnabled(false)
                .proxyConfiguration(resolveProxy(
                        settings.endpoint() == null
                                ? "https"
                                : settings.endpoint().getScheme()));
        if (settings.caFile() != null) {
            TrustManager[] trustManagers = loadTrustManagers(settings.caFile());
            client.tlsTrustManagersProvider(() -> trustManagers);
        }
        return client;
    }

    /**
     * Returns the HTTP proxy that the environment or the JVM's properties name for {@code endpointScheme}.
     *
     * <p>The SDK has one scheme both to select the variable and to connect to the proxy, so by itself it either ignores
     * {@code HTTPS_PROXY} or expects the proxy to accept TLS. It also matches no subdomain of a {@code NO_PROXY} entry.
     */
    private static ProxyConfiguration resolveProxy(String endpointScheme) {
        ProxyConfiguration selected =
                ProxyConfiguration.builder().scheme(endpointScheme).build();
        if (selected.host() == null) {
            return selected;
        }
        return ProxyConfiguration.builder()
                .useEnvironmentVariableValues(false)
                .useSystemPropertyValues(false)
                .endpoint(URI.create("http://" + selected.host() + ":" + (selected.port() > 0 ? selected.port() : 80)))
                .username(selected.username())
                .password(selected.password())
                .nonProxyHosts(selected.nonProxyHosts().stream()
                        .map(pattern -> "(.*\\.)?" + pattern.replaceFirst("^\\.(?!\\*)", ""))
                        .collect(Collectors.toSet()))
                .build();
    }

    /** Throws {@link StoreException} unless {@code caFile} holds PEM certificates. */
    public static TrustManager[] loadTrustManagers(Path caFile) {
        try (InputStream input = Files.newInputStream(caFile)) {
            KeyStore authorities = KeyStore.getInstance(KeyStore.getDefaultType());
            authorities.load(null, null);
            for (Certificate certificate :
                    CertificateFactory.getInstance("X.509").generateCertificates(input)) {
                authorities.setCertificateEntry("ca-" + authorities.size(), certificate);
            }
            if (authorities.size() == 0) {
                throw new CertificateException("the file is empty");
            }
            TrustManagerFactory factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            factory.init(authorities);
            return factory.getTrustManagers();
        } catch (IOException | GeneralSecurityException e) {
            throw new StoreException(
                    StoreErrorKind.MISCONFIGURED,
                    "Cannot read PEM certificates from repository.s3.ca_file " + caFile,
                    e);
        }
    }
}
